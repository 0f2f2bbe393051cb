"""An administrator copies an export over the directory of a host whose nodes are running."""

from types import SimpleNamespace

import pytest

from gridtwin.errors import InvalidInputError
from gridtwin.model.storage import ModelLocation, compute_content_hash, save_system
from gridtwin.versions.models.store import RESTORED_DIRECTORY_NAME, ModelStore


def create_store(tmp_path, uses_temporary_copies=False):
    config = SimpleNamespace(data_directory=tmp_path / "data", model_path=tmp_path / "model")
    return ModelStore(config, None, uses_temporary_copies)


@pytest.mark.parametrize("is_restored", [False, True])
async def test_a_loaded_model_does_not_depend_on_the_files_of_the_export(small_system, tmp_path, is_restored):
    model_hash = small_system.content_hash
    directory = tmp_path / "model" / RESTORED_DIRECTORY_NAME / model_hash if is_restored else tmp_path / "model"
    save_system(small_system, directory)
    system, path = await create_store(tmp_path).load_model(model_hash, None)
    # `cp` and `scp` truncate the file, and reading its mapping then raises SIGBUS. Zeros do not end the test process.
    with (array_path := directory / f"{model_hash}.bin").open("r+b") as file:
        file.write(bytes(array_path.stat().st_size))
    assert compute_content_hash(system) == model_hash
    assert ModelLocation(model_hash, str(path)).load_system().content_hash == model_hash
    assert (await create_store(tmp_path).load_model(model_hash, None))[1] == path


async def test_a_damaged_copy_is_replaced_and_a_damaged_original_is_named(small_system, tmp_path):
    model_hash = small_system.content_hash
    save_system(small_system, tmp_path / "model")
    copy_path = (await create_store(tmp_path).load_model(model_hash, None))[1] / f"{model_hash}.bin"
    copy_path.write_bytes(b"damaged")
    assert (await create_store(tmp_path).load_model(model_hash, None))[0].content_hash == model_hash
    for path in (copy_path, tmp_path / "model" / copy_path.name):
        path.write_bytes(b"damaged")
    with pytest.raises(InvalidInputError, match=f"/model/{copy_path.name} is corrupt"):
        await create_store(tmp_path).load_model(model_hash, None)


async def test_a_command_and_a_node_that_cannot_write_read_the_export(small_system, tmp_path):
    save_system(small_system, tmp_path / "model")
    assert (await create_store(tmp_path, True).load_model(small_system.content_hash, None))[1] == tmp_path / "model"
    (tmp_path / "data").touch(exist_ok=False)
    assert (await create_store(tmp_path).load_model(small_system.content_hash, None))[1] == tmp_path / "model"
