"""Equal places match, whichever side names their units."""

import numpy as np
import pytest
import xarray

import stencil

LON, LAT = np.meshgrid(np.arange(0, 360, 30.0), np.arange(-35, 40, 10.0))


def array(**attrs: str) -> xarray.DataArray:
    dims = "y", "x"
    places = {"ulon": (dims, np.radians(LON), attrs), "ulat": (dims, np.radians(LAT), attrs)}
    return xarray.DataArray(LAT, places, dims)


@pytest.mark.xfail(strict=True, raises=stencil.BadInput, reason="Radians on one side")
def test_only_one_may_say_that_they_are_in_radians(job: stencil.Job) -> None:
    grid = job.grid(LAT.shape, (2, 2))
    grid.field("a", array(units="radians"))
    assert (grid.field("b", array()).fetch() == LAT).all()
