"""For generated datasets, `read`, `upload`, output and exports agree with xarray or name the cause.

A seed chooses a dataset and how its file is arranged. It also settles whether the file must be
refused, so no other refusal passes. GENERATED_FIRST and GENERATED_COUNT choose the seeds.
"""

import os
from contextlib import ExitStack
from random import Random

import numpy as np
import pytest
import xarray as xr

import stencil

FIRST = int(os.environ.get("GENERATED_FIRST", 0))
SEEDS = range(FIRST, FIRST + int(os.environ.get("GENERATED_COUNT", 40)))
FORMATS = ["NETCDF4", "NETCDF4_CLASSIC", "NETCDF3_64BIT", "zarr 2", "zarr 3"]
CALENDARS = ["standard", "proleptic_gregorian", "noleap", "360_day", "julian"]
RECORDS = 2
TILES = [(3, 2), (1, 1), (2, 2), (3, 1), (1, 2)]
BATCH = 50
"""So many seeds share their jobs, since each job's kernels must import the file libraries anew."""

pytestmark = pytest.mark.filterwarnings("ignore")


class Case:
    """A variable `v(time, level, y, x)` in a grid's order, and a file that has it in another."""

    def __init__(self, seed):
        self.seed = seed
        self.random = random = Random(seed)
        self.format, self.calendar = random.choice(FORMATS), random.choice(CALENDARS)
        self.sizes = {"time": RECORDS, "level": random.randint(1, 4)}
        self.sizes |= {"y": random.randint(3, 20), "x": random.randint(4, 20)}
        self.levels = random.choice([None, "depths", "names", "auxiliary names", "dates"])
        if not self.levels:
            del self.sizes["level"]
        self.dims = tuple(self.sizes)[1:]
        self.mesh = random.choice(["regular", "auxiliary", "curvilinear"])
        self.latitude, self.longitude = ("y", "x") if self.mesh == "regular" else ("lat", "lon")
        self.is_elsewhere = random.random() < 0.1
        items, self.attrs = self._stored_items()
        self.data = xr.DataArray(items, self._coordinates(), tuple(self.sizes), "v", self.attrs)

    def _stored_items(self):
        random, attrs = self.random, {}
        wide = ["u1", "u2", "i8", "?"] * (self.format in ("NETCDF4", "zarr 2", "zarr 3"))
        self.dtype = dtype = np.dtype(random.choice(["i1", "i2", "i2", "i4", "f4", "f8", *wide]))
        numbers = np.random.default_rng(random.getrandbits(32))
        items = numbers.uniform(0 if dtype.kind in "ub" else -100, 100, [*self.sizes.values()])
        if dtype.kind == "b":
            return items > 50, attrs
        items, precision = items.astype(dtype), random.choice([np.float32, np.float64])
        for name, value in (("scale_factor", 0.01371), ("add_offset", 273.15)):
            if random.random() < 0.35:
                attrs[name] = precision(value)
        fills = [1e20, -999.9, np.nan] if dtype.kind == "f" else [120, 127]
        for name in ("_FillValue", "missing_value"):
            if random.random() < 0.4:
                attrs[name] = dtype.type(random.choice(fills))
                items[numbers.random(items.shape) < 0.2] = attrs[name]
        if dtype.name in ("int8", "int16") and random.random() < 0.2:
            attrs["_Unsigned"], self.dtype = "true", np.dtype("u" + dtype.name)
        return items, attrs

    def _coordinates(self):
        random, (rows, columns) = self.random, (self.sizes["y"], self.sizes["x"])
        lat = xr.Variable("y", np.linspace(-60.1, 70.3, rows)[:: random.choice([1, -1])])
        lon = xr.Variable("x", (np.arange(columns) + 0.3) * 360 / columns - random.choice([0, 180]))
        if self.mesh == "curvilinear":
            lat, lon = lat + 2 * np.sin(lon / 50), (lon + lat / 40).T
        lat.attrs, lon.attrs = {"units": "degrees_north"}, {"units": "degrees_east"}
        count = self.sizes.get("level", 0)
        names = np.array(["temp", "salt", "age", "oxygen"][:count])
        levels = {
            None: {},
            "depths": {"level": [0.494, 60.1, 700.7, 3000.3][:count]},
            "names": {"level": names},
            "auxiliary names": {"tracer": ("level", names)},
            "dates": {"level": self._dates(count)},
        }
        coords = {"time": self._dates(RECORDS), self.latitude: lat, self.longitude: lon}
        return coords | levels[self.levels]

    def _dates(self, count):
        return xr.date_range("2004-02-27T06", periods=count, freq="36h", calendar=self.calendar)

    def _rearranged(self):
        """The data as the file has it. `orders` notes how each axis was shuffled."""
        random, self.orders = self.random, {}
        for dim in self.dims:
            order = np.arange(self.sizes[dim])[:: random.choice([1, -1])]
            if dim == "x" and self.mesh != "curvilinear":
                order = np.roll(order, random.randrange(order.size))
            if dim == "level" and "names" in self.levels:
                order = np.array(random.sample([*order], order.size))
            self.orders[dim] = order
        data, west = self.data.isel(self.orders), random.choice([0, -180])
        changes = {self.longitude: lambda it: (it - west) % 360 + west}
        changes[self.latitude] = lambda it: it / 100 + 170 if self.is_elsewhere else it
        if self.levels == "depths":
            changes["level"] = np.asarray
        precision = random.choice(["f4", "f8"])
        for name, change in changes.items():
            old = data[name]
            data = data.assign_coords(
                {name: (old.dims, change(old.values).astype(precision), old.attrs)}
            )
        if self.levels == "depths" and random.random() < 0.5:
            data = data.assign_coords(level=random.choice([1, -1]) * data.level).rename(level="z")
        if random.random() < 0.2:
            data = data.expand_dims(member=1)
        return data.transpose(*random.sample(data.dims, data.ndim))

    def save(self, folder):
        """Writes the file. Returns the arguments of `read`, and the variable as xarray reads it."""
        data = self._rearranged().to_dataset()
        has_groups = self.format in ("NETCDF4", "zarr 2", "zarr 3")
        group = "inner" if has_groups and self.random.random() < 0.3 else None
        if self.format.startswith("zarr"):
            data.to_zarr(path := folder / "in.zarr", group=group, zarr_format=int(self.format[-1]))
        else:
            data.to_netcdf(
                path := folder / "in.nc", group=group, format=self.format, engine="netcdf4"
            )
        return (path, "inner/v" if group else "v"), xr.load_dataset(path, group=group).v

    def in_order(self, record):
        """The items of a record of the file, in the grid's order."""
        record = record.rename({"z": "level"} if "z" in record.dims else {})
        undone = {dim: np.argsort(order) for dim, order in self.orders.items()}
        return record.isel(undone).transpose(*self.dims).values

    def cause_of_refusal(self, dtype):
        """Why the file cannot be read into a field of this type, if it cannot."""
        if self.is_elsewhere:
            return "does not match"
        if not np.can_cast(self.dtype, dtype):
            return "would lose digits"
        return "is packed" if self.is_packed and dtype.kind != "f" else None

    @property
    def is_packed(self):
        return bool(self.attrs.keys() & {"scale_factor", "add_offset"})


def check_input(case, grid, folder):
    """Returns a field that has been read from the file, and its items, unless it is refused."""
    where, decoded = case.save(folder)
    at = case.random.randrange(RECORDS)
    record = decoded.isel(time=at, member=0, missing_dims="ignore")
    expected = case.in_order(record)
    declared = {"dims": case.dims, "extra": expected.shape[:-2]}
    uploaded = grid.field(f"uploaded{case.seed}", **declared)
    if case.is_elsewhere:
        with pytest.raises(stencil.BadInput, match="does not match"):
            uploaded.upload(record)
    else:
        uploaded.upload(record)
        np.testing.assert_array_equal(uploaded.fetch(), expected)
    dtype = np.dtype(case.random.choice(["f8", "f8", "f4", "f4", "i4", "i8"]))
    field = grid.field(f"v{case.seed}", dtype=dtype, **declared)
    if cause := case.cause_of_refusal(dtype):
        with pytest.raises(stencil.BadInput, match=cause):
            field.read(*where, at=at)
        if case.is_elsewhere:
            return None, None
        field = grid.field(f"wider{case.seed}", **declared)
    field.read(*where, at=at)
    field.attrs = dict(case.attrs)
    if field.dtype.kind == "f":
        np.testing.assert_array_equal(field.fetch(), expected := expected.astype(field.dtype))
    else:
        # A field of integers holds the fill values themselves.
        fills = [case.attrs[it] for it in ("_FillValue", "missing_value") if it in case.attrs]
        items = field.fetch()
        np.testing.assert_array_equal(np.where(np.isin(items, fills), np.nan, items), expected)
    return field, expected


def check_export(case, cluster, job, field, folder):
    job.end_iteration()
    job.wait()
    cluster.run("export", job.name, folder)
    exported = stencil.open_checkpoint(folder)[field.name]
    # An axis gains underscores if an earlier grid of the job has its name and another length.
    exported = exported.rename({dim: dim.rstrip("_") for dim in exported.dims})
    xr.testing.assert_equal(exported.variable, xr.Variable(case.dims, field.fetch()))


def check_output(case, job, reader, field, expected, path):
    random, date = case.random, case.data.time[1]
    unit = random.choice(["days", "hours", "seconds"])
    options = {"dtype": random.choice([None, "float32", "float64"]), "mean": random.random() < 0.3}
    options["attrs"] = {"time": {"units": f"{unit} since 1999-12-01", "calendar": case.calendar}}
    if case.is_packed:
        with pytest.raises(stencil.BadInput, match="scale_factor or add_offset"):
            job.output(path, field, **options)
        for name in ("scale_factor", "add_offset"):
            field.attrs.pop(name, None)
    if field.dtype.kind == "f" and "_FillValue" in field.attrs:
        field.upload(np.where(np.isnan(expected), field.attrs["_FillValue"], expected))
    output = job.output(path, field, start=case.data.time[0], **options)
    if options["mean"]:
        output.sample(0.5)
    output.write(time=date)
    output.flush()
    written = xr.load_dataset(path)
    if options["dtype"] and (field.dtype.kind == "f" or options["mean"]):
        expected = expected.astype(options["dtype"])
    wanted = case.data.isel(time=1).copy(data=expected)
    xr.testing.assert_equal(written[field.name].isel(time=0).drop_vars("iteration"), wanted)
    if options["mean"]:
        np.testing.assert_array_equal(written.time_bounds[0], case.data.time)
    # Another job's grid runs the other way.
    backwards = wanted.isel(dict.fromkeys(case.dims, slice(None, None, -1)))
    grid = reader.grid(backwards.shape[-2:], (1, 2), dims=("y", "x"))
    again = grid.field(f"again{case.seed}", xr.zeros_like(backwards, float), dims=case.dims)
    again.read(path, field.name, at=0)
    np.testing.assert_array_equal(again.fetch(), backwards)


@pytest.mark.parametrize("first_seed", SEEDS[::BATCH])
def test_generated_datasets(cluster, tmp_path, first_seed):
    jobs = {}
    with ExitStack() as stack:
        reader = stack.enter_context(stencil.Job(reference=True))
        for seed in range(first_seed, min(first_seed + BATCH, SEEDS.stop)):
            print("seed", seed)
            case, folder = Case(seed), tmp_path / str(seed)
            folder.mkdir()
            # An export needs a cluster, on which a job takes several times as long.
            tiles, is_exported = TILES[seed % len(TILES)], seed % len(TILES) == 0
            if tiles not in jobs:
                venue = {"cluster": cluster.folder} if is_exported else {"reference": True}
                jobs[tiles] = stack.enter_context(stencil.Job(f"generated-{seed}", **venue))
            first = xr.zeros_like(case.data.isel(time=0), float).drop_attrs(deep=False)
            grid = jobs[tiles].grid(first.shape[-2:], tiles, dims=("y", "x"))
            grid.field(f"first{seed}", first, dims=case.dims)
            field, expected = check_input(case, grid, folder)
            if field is None:
                continue
            if is_exported:
                check_export(case, cluster, jobs[tiles], field, folder / "export")
            check_output(case, jobs[tiles], reader, field, expected, folder / "out.zarr")
