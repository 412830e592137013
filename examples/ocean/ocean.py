"""A tsunami crosses the Pacific: Fortran kernels, a CFL-steered step, and a solver on the workers.

stencil run examples/ocean/ocean.py -- --output ocean.zarr --picture ocean.png
"""

import argparse
import hashlib
from pathlib import Path

import numpy as np
import world
from model import DEPTH, GRAVITY, Basin, Model

import stencil

COURANT = 2.0


def check_wave_speed(kernels):
    """In a straight channel, a long wave must travel at the square root of g times the depth."""
    cells, dx, speed = 200, 10e3, np.sqrt(GRAVITY * DEPTH)
    channel = Basin(np.ones((4, cells), bool), np.full(4, dx), np.full(4, dx), dx, np.zeros(4))
    angle = 2 * np.pi * np.arange(cells) / cells
    eta, u = 0.1 * np.cos(angle), 0.1 * np.cos(angle + np.pi / cells) * speed / DEPTH
    with stencil.Job() as job:
        model = Model(job, kernels, channel, eta, u)
        for _ in job.steps(30):
            model.step(COURANT)
        turned = -np.angle(np.fft.rfft(model.eta.fetch()[0])[1])
        measured = turned / (2 * np.pi) * cells * dx / float(model.time)
    print(f"wave speed {measured:.2f} m/s; in theory {speed:.2f}")
    assert abs(measured / speed - 1) < 0.002


def tsunami(kernels, degrees, hours, store):
    latitude, longitude = world.coordinates(degrees)
    with stencil.Job() as job:
        model = Model(job, kernels, world.basin(degrees), world.bump(degrees, 36, 146, 3))
        before = model.volume()
        output = store and job.output(
            store,
            model.eta,
            dims=("lat", "lon"),
            coords={"lat": latitude, "lon": longitude},
            attrs={"eta": {"units": "m"}, "time": {"units": "s"}},
            overwrite=True,
        )
        # With this saved, a driver that is run again, or resumed, skips the finished steps.
        state = stencil.State(model=model)
        for step in job.steps(state=state):
            # The driver looks at the clock once in ten steps. In between, workers are alone.
            if step % 10 == 0:
                if output and step > 0:
                    output.write(model.time)
                if model.time >= hours * 3600:
                    break
            model.step(COURANT)
        drift = float(model.volume() / before) - 1
        rounds = model.solver_rounds / job.iteration
        print(f"{job.iteration} steps, {rounds:.1f} solver rounds each")
        print("digest", hashlib.sha256(model.eta.fetch(land=0)).hexdigest())
    print(f"the wave's volume changed by {drift:.1e} of itself")
    assert abs(drift) < 1e-12
    return output and output.path


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--degrees", type=float, default=1.0, choices=[0.25, 0.5, 1.0, 2.0])
    parser.add_argument("--hours", type=float, default=24)
    parser.add_argument("--output", help="a Zarr store to write")
    parser.add_argument("--picture", help="a picture to draw from the output")
    args = parser.parse_args()
    if args.picture and not args.output:
        parser.error("--picture needs --output")

    kernels = stencil.build(Path(__file__).with_name("kernels.f90"))
    store = tsunami(kernels, args.degrees, args.hours, args.output)
    check_wave_speed(kernels)
    if args.picture:
        world.draw(store, args.degrees, args.picture)


if __name__ == "__main__":
    main()
