import pytest

from gridtwin.cluster.layout import Layout
from gridtwin.cluster.placement import place_nodes
from gridtwin.errors import InvalidInputError
from gridtwin.runtime.config import ClusterConfig
from gridtwin.runtime.config_file import load_config, save_config

CONFIG = ClusterConfig(1, place_nodes(Layout(shard_count=1, worker_count=2), ["a", "b", "c"]))


@pytest.fixture
def config_path(tmp_path):
    save_config(CONFIG, tmp_path / "cluster.toml")
    return tmp_path / "cluster.toml"


def test_paths_are_relative_to_the_file(config_path):
    config = load_config(config_path.parent)
    assert config.nodes == CONFIG.nodes
    assert config.data_directory == str(config_path.parent / "data")


@pytest.mark.parametrize(
    ("original", "replacement", "expected_message"),
    [
        ("format_version = 1", "format_version = 2", "format_version=2; expected 1"),
        ("format_version = 1", "", "format_version"),
        ("format_version = 1", "format_version = 1\ncolour = 1", "unknown field `colour`"),
        ("format_version = 1", "format_version = [", "line"),
        ("format_version = 1", "format_version = " + "[" * 5000 + "]" * 5000, "cluster.toml"),
        ("format_version = 1", "format_version = 1\nestimation.version_interval_ms = nan", "version_interval_ms=nan"),
        ("format_version = 1", "format_version = 1\nlog.max_data_bytes = 0", "log.max_data_bytes=0"),
        ('"worker-1"', '"worker-0"', "name='worker-0' occurs 2 times"),
        ('"worker-1"', '"../worker"', "name='../worker'"),
        ('role = "worker"', 'role = "solver"', "solver"),
        ('role = "metadata"', 'role = "worker"', "expected either one metadata node"),
        ("port = 7404", "port = 7402", "both use port=7402"),
        ("port = 7404", "port = 65535", "port=65535"),
        ('host = "a"', 'host = "0.0.0.0"', "host='0.0.0.0'"),
        ('host = "a"', 'host = "127.0.0.1"', "mixes loopback"),
        ('host = "a"', 'host = "a", failure_domain = "b"', "expected distinct"),
        ("shard = 0", "shard = 2", "consecutive"),
    ],
    ids=lambda value: value[-30:],
)
def test_invalid_configuration_names_the_cause(config_path, original, replacement, expected_message):
    text = config_path.read_text()
    if "[[nodes]]" in text:
        replacement = replacement.replace(", failure_domain", "\nfailure_domain")
    config_path.write_text(text.replace(original, replacement, 1))
    with pytest.raises(InvalidInputError) as error:
        load_config(config_path)
    assert expected_message in str(error.value)


def test_missing_file(tmp_path):
    with pytest.raises(InvalidInputError, match=r"cluster\.toml is unreadable"):
        load_config(tmp_path)


def test_byte_order_mark_is_ignored(config_path):
    config_path.write_text(config_path.read_text(), encoding="utf-8-sig")
    assert load_config(config_path).nodes == CONFIG.nodes
