import contextlib
import os
from pathlib import Path

import pytest
from support import HERE, Cluster

import stencil
from stencil._capture import scratch
from stencil._shipping import files
from stencil._state import buffers

for name in [name for name in os.environ if name.startswith("STENCIL_")]:
    del os.environ[name]
os.environ["STENCIL_CONFIG"] = ""
os.environ["STENCIL_POINTS_BY_STEP"] = "1"


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--part", default="1/1", help="K/N runs every Nth test, from the Kth")


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    number, count = map(int, config.getoption("part", "1/1").split("/"))
    items[:] = items[number - 1 :: count]


@pytest.fixture(autouse=True)
def no_scratch_from_other_tests():
    scratch.variables.clear()


@pytest.fixture(autouse=True)
def no_compiled_code_from_other_tests():
    files._has_unheard_code, files._children_before = False, None
    files._on_compiled_code.cache_clear()
    stencil.Library._is_any_loaded = False


@pytest.fixture(autouse=True)
def no_uses_of_files_from_other_tests(tmp_path) -> None:
    """A job would take them for its own script's, and might refuse a second driver. pytest itself
    replaces a link as it makes `tmp_path`, so that comes first."""
    files._files.forget_losses()


@pytest.fixture(autouse=True)
def no_open_streams_from_other_tests() -> None:
    """A library's stream stays open in this process, and would withhold later restart points."""
    buffers._INHERITED.update(it.path for it in buffers._descriptors())


def drop_large_files(folder: Path) -> None:
    """pytest keeps three runs. Small files explain a failure, and the rest only fill the disk."""
    for file in folder.rglob("*"):
        with contextlib.suppress(OSError):
            if file.lstat().st_size > 1 << 20:
                file.unlink()


@pytest.fixture
def tmp_path(tmp_path):
    yield tmp_path
    drop_large_files(tmp_path)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """A cluster that no test harms, so its machines are silent only when the host is busy."""
    folder = tmp_path_factory.mktemp("cluster")
    with Cluster(folder, machines=3, cores=2, options=["--failure-timeout", "30s"]) as cluster:
        yield cluster
    drop_large_files(cluster.folder)


@pytest.fixture
def own_cluster(tmp_path):
    with Cluster(tmp_path / "cluster", machines=4, cores=1) as cluster:
        yield cluster


@pytest.fixture(params=["reference", "cluster"])
def venue(request):
    """The options of a `Job`, for the reference run and for a cluster in turn."""
    if request.param == "reference":
        return {"reference": True}
    return {"cluster": request.getfixturevalue("cluster").folder}


@pytest.fixture
def where(venue):
    """The same, as options of `stencil run`."""
    return ["--cluster", venue["cluster"]] if "cluster" in venue else ["--reference"]


@pytest.fixture
def job(venue):
    with stencil.Job(**venue) as job:
        yield job


@pytest.fixture(scope="session")
def library():
    return stencil.build(HERE / "kernels.c", HERE / "kernels.f90")
