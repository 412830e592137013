"""A global ocean spins up from rest: Fortran kernels, real coasts and a tripolar grid.

stencil run examples/ocean/ocean.py -- --days 30 --output ocean.zarr --picture ocean.png
"""

import argparse
import math

import numpy as np
from model import Model, build
from world import World, digest

import stencil

DAY = 86400


def sample_surface(speed, celsius, u, v, t):
    """A Python kernel, on the same fields as the Fortran ones."""
    speed[...] = np.sqrt(u[0] ** 2 + v[0] ** 2)
    celsius[...] = t[0, 0]


def simulate(job, world, args):
    model = Model(job, build(), world, args.tiles or "auto")
    surface = [model.grid.field(name, dtype=np.float32, halo=0) for name in ("speed", "celsius")]
    units = {"speed": {"units": "m/s"}, "eta": {"units": "m"}, "time": {"units": "s"}}
    output = args.output and job.output(
        args.output, model.eta, *surface, attrs=units, overwrite=True
    )
    steps = round((args.days * DAY + args.hours * 3600) / world.dt) or round(10 * DAY / world.dt)
    volume_before, _, salt_before = model.inventory()
    # With this saved, a driver that is run again, or resumed, skips the finished steps.
    for step in job.steps(steps, stencil.State(model=model)):
        model.step()
        if output and (steps - 1 - step) % math.ceil(steps / args.records) == 0:
            job.launch(sample_surface, *map(stencil.out, surface), model.u, model.v, model.t)
            output.write((step + 1) * world.dt)

    volume, heat, salt = model.inventory()
    print(f"{steps} steps, {model.solver_rounds / steps:.1f} solver rounds each")
    with np.printoptions(precision=2):
        print("mean temperature by level:", heat / volume)
    for name, before, after in (("volume", volume_before, volume), ("salt", salt_before, salt)):
        drift = math.fsum(after.fetch()) / math.fsum(before.fetch()) - 1
        print(f"the {name} changed by {drift:.1e} of itself")
        assert abs(drift) < 1e-14
    print("digest", digest(each.fetch(land=0) for each in (model.eta, model.u, model.v, model.t)))
    return output and output.path


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--degrees", type=float, default=1.0, choices=[0.25, 0.5, 1.0, 2.0])
    parser.add_argument("--levels", type=int, default=20)
    parser.add_argument(
        "--days", type=float, default=0, help="ten, unless this or --hours is given"
    )
    parser.add_argument("--hours", type=float, default=0)
    parser.add_argument("--tiles", type=int, nargs=2, help="rows and columns; automatic by default")
    parser.add_argument("--checkpoint-every", type=float, metavar="SECONDS")
    parser.add_argument("--output", help="a Zarr store to write")
    parser.add_argument("--records", type=int, default=10, help="about how many it should hold")
    parser.add_argument("--picture", help="a picture to draw from the output")
    args = parser.parse_args()
    if args.picture and not args.output:
        parser.error("--picture needs --output")

    world = World(args.degrees, args.levels)
    with stencil.Job(checkpoint_every=args.checkpoint_every) as job:
        store = simulate(job, world, args)
    if args.picture:
        from picture import draw

        draw(store, args.degrees, args.picture)


if __name__ == "__main__":
    main()
