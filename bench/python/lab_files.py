"""What forcing, `field.read` and output cost. Every result is checked.

`records` reads 0.8 MB of compressed NetCDF every six steps, `ocean` gives the ocean example a daily
wind, and `output` writes records of 13 MB. --scale multiplies the number of cells.
"""

import functools
import json
import os
import sys
import tempfile
import time

import netCDF4
import numpy as np
import psutil
import xarray
from support import HERE, cluster, command, options, report

import stencil
from stencil import out, write

RECORDS, STEPS, DAYS = 24, 6, "days since 2000-01-01"
CLOCKS = "ms_a_record", "workers_cpu_ms", "python_kernels_cpu_ms", "driver_cpu_ms"
WAYS = {
    "records": ["none", "wait", "kernel", "read", "forcing"],
    "ocean": ["none", "daily", "every step"],
    "output": ["none", "run.zarr", "run.nc"],
}


def save_wind(folder, shape):
    path, dims = os.path.join(folder, "wind.nc"), ("time", "y", "x")
    items = np.random.default_rng(0).random((RECORDS, *shape), np.float32)
    days = {"time": ("time", range(RECORDS), {"units": DAYS})}
    encoding = {"wind": {"zlib": True, "complevel": 1, "chunksizes": (1, *shape)}}
    xarray.Dataset({"wind": (dims, items)}, days).to_netcdf(path, encoding=encoding)
    time.sleep(2)  # Workers keep nothing of a file that has only just changed.
    return path, items.astype(float)


def clocks(args):
    """The seconds so far of each of `CLOCKS`."""
    now = time.perf_counter()
    status = json.loads(command("status", "--cluster", args.where, "--json"))
    local = [] if args.cluster else status["processes"]
    workers = [psutil.Process(it["pid"]) for it in local if it["role"] == "worker"]
    hosts = [host for worker in workers for host in worker.children()]
    groups = workers, hosts, [psutil.Process()]
    used = (sum(sum(it.cpu_times()[:2]) for it in group) for group in groups)
    return np.array([now, *used])


def timed_steps(job, args, count, first, step, settle):
    """The seconds that the steps from `first` on take."""
    for number in job.steps(count):
        if number == first:
            settle()
            start = [*clocks(args)]
            start[0] = time.perf_counter()
        step(number)
    settle()
    return clocks(args) - start


def blend(u, before, after, weight):
    u += (1 - weight) * before + weight * after


def add(u, wind):
    u += wind


@functools.cache
def opened(path):
    return netCDF4.Dataset(path)["wind"]


def records(job, folder, way, args):
    path, items = save_wind(folder, (320 * args.scale, 640))
    grid = job.grid(items.shape[1:], (3, 4), dims=("y", "x"))
    u, *held = (grid.field(name) for name in "uab")
    wind = grid.forcing(path, "wind") if way == "forcing" else None

    def load(task, tile, record):
        tile[...] = opened(path)[record, *task.index]

    def step(number):
        if wind:
            return job.launch(add, write(u), wind.at(number / STEPS))
        day = number // STEPS
        for record in () if number % STEPS else range(day + bool(day), day + 2):
            if way == "kernel":
                job.launch(load, stencil.TASK, out(held[record % 2]), record)
            elif way == "wait":
                float(u.max())
            elif way == "read":
                held[record % 2].read(path, "wind", at=record)
        job.launch(blend, write(u), held[day % 2], held[1 - day % 2], number / STEPS - day)

    count, expected = STEPS * (RECORDS - 1), np.zeros(grid.shape)
    seconds = timed_steps(job, args, count, 3 * STEPS, step, lambda: float(u.sum()))
    for day in np.arange(count) / STEPS if way not in ("none", "wait") else ():
        blend(expected, items[int(day)], items[int(day) + 1], day % 1)
    assert np.array_equal(u.fetch(), expected)
    return seconds / (RECORDS - 4)


def ocean(job, folder, way, args):
    """The model does not use this wind, so that its solver does the same work in each run."""
    sys.path.insert(0, str(HERE.parent.parent / "examples/ocean"))
    from model import Model, build
    from world import World

    world = World(args.scale**-0.5, 20)
    path, items = save_wind(folder, world.sea.shape)
    model, daily = Model(job, build(), world), round(86400 / world.dt)
    wind = model.grid.forcing(path, "wind")

    def step(number):
        if way == "every step" or (way == "daily" and not number % daily):
            wind.at(number / daily)
        model.step()

    seconds = timed_steps(
        job, args, 10 + args.days * daily, 10, step, lambda: float(model.eta.sum())
    )
    assert np.array_equal(wind.at(1).fetch()[world.sea], items[1][world.sea])
    return seconds / args.days


def output(job, folder, way, args):
    items, path = np.random.default_rng(0).random((50, 180, 360)), os.path.join(folder, way)
    np.save(start := os.path.join(folder, "t.npy"), items := np.tile(items, (1, args.scale, 1)))
    grid = job.grid(items.shape[1:], (3, 4), dims=("y", "x"))
    t = grid.field("t", dims=("z", "y", "x"), extra=(50,))
    t.read(start)
    store = way != "none" and job.output(path, t, dtype="float32", attrs={"time": {"units": DAYS}})

    def step(number):
        job.launch(add, write(t), 0.1)
        if store and number % args.between == args.between - 1:
            store.write(number)

    count = 12 * args.between
    seconds = timed_steps(
        job, args, count, 2 * args.between, step, store.flush if store else job.wait
    )
    if store:
        for _ in range(count):
            items += 0.1
        with xarray.open_dataset(path) as found:
            assert found.time.size == 12 and np.array_equal(found.t[-1], items.astype(np.float32))
    return seconds / 10


def main():
    parser = options(__doc__, machines=4, cores=1)
    parser.add_argument("case", choices=WAYS)
    parser.add_argument("ways", nargs="*", help="by default all")
    parser.add_argument("--scale", type=int, default=1, help="for `ocean`, 1, 4 or 16")
    parser.add_argument("--days", type=int, default=5, help="for `ocean`")
    parser.add_argument("--between", type=int, default=1, help="steps for each record of `output`")
    args = parser.parse_args()
    with cluster(args) as where:
        args.where = where
        for way in (args.ways or WAYS[args.case]) * args.repeats:
            with tempfile.TemporaryDirectory() as folder, stencil.Job(cluster=where) as job:
                seconds = globals()[args.case](job, folder, way, args)
            figures = dict(zip(CLOCKS, (1e3 * seconds).tolist(), strict=True))
            report(args, case=args.case, way=way, scale=args.scale, **figures)


if __name__ == "__main__":
    main()
