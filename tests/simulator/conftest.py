import pytest


@pytest.fixture(scope="module", autouse=True)
def private_cache(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("GRIDTWIN_CACHE", str(tmp_path_factory.getbasetemp() / "cache"))
        yield
