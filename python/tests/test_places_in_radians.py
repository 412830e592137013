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


@pytest.mark.parametrize("way", [1, -1])
@pytest.mark.parametrize("is_first_marked", [True, False])
@pytest.mark.parametrize("is_other_in_degrees", [True, False])
def test_only_one_may_say_that_they_are_in_radians(
    way: int, is_first_marked: bool, is_other_in_degrees: bool
) -> None:
    marked, other = array(units="radians"), array()
    if is_other_in_degrees:
        other = other.assign_coords(ulon=(other.dims, LON), ulat=(other.dims, LAT))
    first, second = (marked, other) if is_first_marked else (other, marked)
    with stencil.Job(reference=True) as job:
        grid = job.grid(LAT.shape, (2, 2))
        grid.field("a", first)
        assert (grid.field("b", second[::way]).fetch() == LAT).all()


def test_a_few_degrees_without_units_are_not_radians(job: stencil.Job) -> None:
    lon, lat = np.arange(1.0, 5), np.arange(1.0, 4)
    grid = job.grid((3, 4), (1, 2), coords={"lat": lat, "lon": lon})
    planes = zip(("ulon", "ulat"), np.meshgrid(lon, lat), strict=True)
    places = {name: (("y", "x"), np.radians(it), {"units": "radians"}) for name, it in planes}
    rows = xarray.DataArray(np.meshgrid(lon, lat)[1], places, ("y", "x"))
    assert (grid.field("a", rows[::-1]).fetch() == rows.values).all()
