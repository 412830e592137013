"""One job's output, when its cluster goes on from older copies of its log."""

from pathlib import Path

import pytest
import xarray

import stencil
from stencil._io.contents import Contents
from stencil._io.manifest import Export, Manifest, Newcomer
from stencil._io.store import Store
from stencil._io.workspace import STAMP, deposit


def launch(folder: Path, newcomer: Newcomer, first: int, times: list[int]) -> Store:
    """Stands for a driver whose records from `first` on have these times."""
    store = Store(str(folder), newcomer, Contents(None))
    store.take_over()
    store.begin_at(first)
    for record, time in enumerate(times, first):
        stamp = b"[%d, 0, []]" % time
        deposit(folder / store.workspace, store.manifest.tenure, record, STAMP, stamp)
    return store


def drive(folder: Path, driver: tuple[int, ...], first: int, times: list[int]) -> list[float]:
    launch(folder, Newcomer("job", driver), first, times).publish(first + len(times))
    return xarray.open_zarr(folder).time.values.tolist()


@pytest.fixture
def folder(tmp_path: Path) -> Path:
    drive(tmp_path / "out", (0, 1), 0, [0, 1, 2, 3])
    return tmp_path / "out"


def test_a_log_that_is_preferred_after_all_still_has_its_records(folder: Path) -> None:
    drive(folder, (77, 2, 0), 1, [1])
    assert drive(folder, (88, 2, 0), 4, [4]) == [0, 1, 2, 3, 4]


def test_it_does_not_take_the_other_logs_records_for_its_own(folder: Path) -> None:
    drive(folder, (77, 2, 0), 2, [20, 30, 40])
    with pytest.raises(stencil.BadInput, match="no longer has record 2"):
        drive(folder, (88, 2, 0), 4, [4])
    assert drive(folder, (99, 3, 77, 0), 5, [50]) == [0, 1, 20, 30, 40, 50]


def test_an_export_has_the_records_that_a_later_series_published_for_it(folder: Path) -> None:
    launch(folder, Newcomer("job", (0, 2)), 4, [4, 5])
    drive(folder, (77, 3, 0), 5, [50])
    export = Export("job", 0, 9, [Manifest("job", 0).id], b"", is_loaded=False)
    launch(folder, Newcomer("heir", export=export), 5, [])
    with pytest.raises(stencil.BadInput, match="no longer has the exported job's record 5"):
        launch(folder, Newcomer("other heir", export=export), 6, [])
