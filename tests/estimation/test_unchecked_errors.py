"""Errors that only an angle reading or the physical limit of a branch can show."""

from tests.estimation.test_unreported_trips import ANY_FAULTS, replay_seed


async def test_sigmas_near_a_rejected_angle_cover_a_wrong_reactance():
    result = await replay_seed(200905, ANY_FAULTS)
    assert result.list_failures() == [], result.examples


async def test_a_small_critical_reading_that_grows_1000_times_is_not_published():
    result = await replay_seed(370028, ANY_FAULTS)
    assert result.list_failures() == [], result.examples


async def test_sigmas_cover_a_wrong_reactance_across_a_large_angle():
    result = await replay_seed(460877, ANY_FAULTS)
    assert result.list_failures() == [], result.examples


async def test_a_load_that_the_model_lacks_is_remembered_while_noise_hides_it():
    result = await replay_seed(460418, ANY_FAULTS)
    assert result.list_failures() == [], result.examples


async def test_wrong_statuses_are_remembered_while_the_gateway_that_refutes_them_has_failed():
    result = await replay_seed(460119, ANY_FAULTS)
    assert set(result.list_failures()) <= {"coverage"}, result.examples
