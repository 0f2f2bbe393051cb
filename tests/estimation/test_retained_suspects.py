"""What a search has found outlasts a change elsewhere: in its best explanation, or in the grid."""

import math

from gridtwin.estimation.explanations.challenges import ChallengeLog
from gridtwin.estimation.explanations.hypotheses import KNOWN_CHANGE, Hypothesis, Kind
from gridtwin.estimation.explanations.search import Search
from tests.estimation.test_search_cost import record_calls
from tests.estimation.timeline import LOADS, Timeline, create_ring_system


def test_both_readings_of_a_critical_pair_are_suspected_after_a_distant_fault_is_replaced(monkeypatch):
    searches = record_calls(monkeypatch, Search, "run")
    timeline = Timeline(create_ring_system(omitted=("p11from", "p6")))
    timeline.filters |= dict.fromkeys(["p10", "p3from"], lambda value: value + 15)
    timeline.advance(0.5)
    reference = searches[-1][0]
    rivals = reference.list_plausible()
    (distant,) = frozenset.intersection(*rivals)
    assert len(rivals) > 1

    search = Search(reference.scorer)
    carried = reference.best - {distant} | {Hypothesis(Kind.METER, distant.subject // 2)}
    list(search.run(carried, ChallengeLog(), timeline.as_of_us))
    assert set(rivals) <= set(search.list_plausible())


def test_an_established_bad_sensor_stays_discarded_after_its_next_report_when_a_load_has_stepped():
    timeline = Timeline(create_ring_system(scanned_buses=(10,)))
    timeline.filters["q10"] = lambda value: value + 20
    timeline.advance(1)
    timeline.scan_sensors()
    timeline.advance(1.5)
    explainer, element = timeline.estimator.get_area(0).explainer, len(LOADS) + timeline.find_bus(10)
    fault, lasting_variances = Hypothesis(Kind.SENSOR, 2 * element + 1), []
    assert fault in explainer.conclusion.established
    timeline.change_load(10, 10)
    for _ in range(10):
        timeline.advance(0.1)
        if fault in explainer.conclusion.shared and KNOWN_CHANGE in explainer.conclusion.shared:
            lasting_variances.append(explainer.conclusion.added_variances[element, 1])
    assert set(lasting_variances) == {math.inf}
