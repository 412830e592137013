"""Runs the ocean example until a file exists, and then for at least as many steps as that names."""

import sys
from pathlib import Path

import stencil

sys.path.insert(0, str(Path(__file__).parents[2] / "examples" / "ocean"))
from model import Model, build
from world import World, digest

stop, levels, *tiles = Path(sys.argv[1]), *map(int, sys.argv[2:])
with stencil.Job(checkpoint_every=0.5) as job:
    model = Model(job, build(), World(2.0, levels), tiles or "auto")
    for step in job.steps(state=stencil.State(model=model)):
        if step % 10 == 0:
            job.wait()
            if stop.exists() and step >= int(stop.read_text() or 0):
                break
        model.step()
    print(step, digest(each.fetch(land=0) for each in (model.eta, model.u, model.v, model.t)))
