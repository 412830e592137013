"""The files of a forcing that each have one level must have the same."""

from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray

import stencil

Level = tuple[float, dict[str, str]]
METRES, PASCALS, HECTO = {"units": "m"}, {"units": "Pa"}, {"units": "hPa"}


def noon(folder: Path, name: str, levels: list[Level], form: str, **options: Any) -> float:
    for day, (level, attrs) in enumerate(levels):
        time = "time", [day], {"units": "days since 2000-01-01"}
        items = ("time", name, "x"), np.full((1, 1, 2), float(day))
        data = xarray.Dataset({"q": items}, {name: (name, [level], attrs), "time": time})
        data = data.isel({name: 0}) if "scalar" in form else data
        if "zarr" in form:
            data.to_zarr(folder / f"q{day}", mode="w", consolidated=False)
        else:
            data.to_netcdf(folder / f"q{day}")
    with stencil.Job(reference=True) as job:
        return float(job.grid((2,), (1,)).forcing(folder / "q?", "q", **options).at(0.5)[0])


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Forcing at two levels")
@pytest.mark.parametrize("form", ["axis", "scalar", "zarr axis", "zarr scalar"])
@pytest.mark.parametrize(
    ("name", "levels"),
    [
        ("depth", [(5.0, {}), (500.0, {})]),
        ("k", [(136, {"axis": "Z"}), (137, {"axis": "Z"})]),
        ("p", [(1000, HECTO), (10000.0, PASCALS)]),
        ("p", [(500, HECTO), (85000.0, PASCALS)]),
        ("z", [(100, METRES), (1000, {"units": "meters"})]),
    ],
)
def test_two_are_refused(tmp_path: Path, name: str, levels: list[Level], form: str) -> None:
    with pytest.raises(stencil.BadInput, match=f"`{name}`.*q0.*q1.*align=False"):
        noon(tmp_path, name, levels, form)
    assert noon(tmp_path, name, levels, form, align=False) == 0.5


@pytest.mark.parametrize("form", ["axis", "scalar"])
@pytest.mark.parametrize(
    ("name", "levels"),
    [
        ("depth", [(0.494025, METRES), (float(np.float32(0.494)), METRES)]),
        ("z", [(-5.0, METRES), (500.0, {"units": "cm", "positive": "down"})]),
        ("level", [(0, {}), (0, METRES)]),
        ("plev", [(500, HECTO), (50000.0, PASCALS)]),
        ("expver", [(1, {}), (5, {})]),
        (
            "reftime",
            [(0, {"units": "days since 2000-01-01"}), (1, {"units": "days since 2000-1-1"})],
        ),
    ],
)
def test_one_is_accepted(tmp_path: Path, name: str, levels: list[Level], form: str) -> None:
    assert noon(tmp_path, name, levels, form) == 0.5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Forcing at two levels")
def test_two_that_nothing_marks_are_refused(tmp_path: Path) -> None:
    with suppress(stencil.BadInput):
        assert noon(tmp_path, "tiefe", [(5.0, {}), (500.0, {})], "axis") != 0.5
