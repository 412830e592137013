"""A job on a mesh: `mesh_job.py STEPS PARTS [declared] [output] [scatter] [hold=STEP]`.

It saves its result in `result.npz`. At step `hold` it creates the file `held`, and crawls until
that is gone.
"""

import math
import sys
import time
from pathlib import Path

import numpy as np

import stencil
from stencil import halo, out, write


def polygons(side=12, seed=0):
    """Triangles and quadrilaterals around a hole, with nodes and faces in a random order."""
    random, faces = np.random.default_rng(seed), []
    node = random.permutation((side + 1) ** 2).reshape(side + 1, -1).tolist()
    for y, x in random.permutation([*np.ndindex(side, side)]).tolist():
        a, b, c, d = node[y][x], node[y][x + 1], node[y + 1][x + 1], node[y + 1][x]
        if (y, x) != (3, 4):
            faces += [[a, b, c, d]] if random.random() < 0.4 else [[a, b, c, -1], [a, c, d, -1]]
    return np.array(faces)


CELLS = polygons()
TABLES = [("edges", "faces"), ("edges", "nodes"), ("faces", "edges"), ("nodes", "faces")]


def total(values, table):
    return sum(values[column] for column in table.T)


def find_flux(flux, h, t, faces, nodes):
    flux[...] = total(h, faces) / 3 - total(t, nodes)[:, 0] / 7


def apply_flux(h, flux, edges):
    h[...] = (h + total(flux, edges)) % 1
    return h


def mix(t, h, faces, mass):
    t[...] = (t[:, ::-1] + total(h, faces)[:, None] / mass) % 1


def scatter(h, flux, faces):
    """Its sums are in the order of the part's edges."""
    for side in faces.T:
        np.add.at(h, side[:-2], flux[:-2])


def initial(counts):
    random = np.random.default_rng(1)
    return random.random(counts["faces"]), random.random((counts["nodes"], 3))


def with_zeros(rows):
    """Adds the row that -1 picks."""
    return np.concatenate([rows, np.zeros_like(rows[:1])])


def in_numpy(steps):
    """The fields on faces and on nodes after each step."""
    with stencil.Job(reference=True) as job:
        mesh = job.mesh(CELLS, 1)
    tables, (h, t) = [mesh.connectivity(*it) for it in TABLES], initial(mesh.counts)
    flux, states = np.zeros(mesh.counts["edges"]), []
    for _ in range(steps):
        find_flux(flux, with_zeros(h), with_zeros(t), *tables[:2])
        mass = math.fsum(apply_flux(h, with_zeros(flux), tables[2]))
        mix(t, with_zeros(h), tables[3], mass)
        states.append((h.copy(), t.copy()))
    return states


def main(steps, parts, *words):
    options = dict(word.partition("=")[::2] for word in words)
    with stencil.Job(checkpoint_every=0.2) as job:
        halves = {
            "even": np.arange(len(CELLS)) % 2,
            "halves": np.arange(len(CELLS)) * 2 // len(CELLS),
        }
        mesh = job.mesh(CELLS, int(parts) if parts.isdigit() else halves.get(parts, parts))
        if "other" in options:
            mesh = job.mesh(CELLS[::-1], mesh.parts, name="other")
        tables, (h, t) = [mesh.table(*it) for it in TABLES], initial(mesh.counts)
        h, t = mesh.field("h", h, on="faces"), mesh.field("t", t, on="nodes")
        flux = mesh.field("flux", on="edges", scratch=True)
        output = job.output("out.nc", h, t) if "output" in options else None
        for step in job.steps(int(steps), stencil.State() if "declared" in options else None):
            job.launch(find_flux, out(flux), halo(h), halo(t), *tables[:2])
            if "scatter" in options:
                job.launch(scatter, write(halo(h)), halo(flux), halo(tables[0]))
            mass = job.launch(apply_flux, write(h), halo(flux), tables[2], reduce="sum")
            job.launch(mix, write(t), halo(h), tables[3], mass)
            if output and step % 10 == 0:
                output.write()
            float(mass)
            if step == int(options.get("hold", -1)):
                Path("held").touch()
            if "hold" in options and Path("held").exists():
                time.sleep(0.1)
        np.savez("result.npz", h=h.fetch(), t=t.fetch(), parts=mesh.parts)


if __name__ == "__main__":
    main(*sys.argv[1:])
