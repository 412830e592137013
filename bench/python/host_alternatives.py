"""Two simpler ways to run NumPy kernels, beside Stencil's, in microseconds of one core a task.

The kernel is a heat step on one tile. `threads` share one interpreter, as they would inside a
worker. `pipes` sends each tile to a process and back. Neither exchanges halos, and Stencil does.
"""

import multiprocessing
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import support

import stencil

TILES_PER_CORE = 4


def diffuse(u):
    centre = u[1:-1, 1:-1]
    centre += 0.2 * (u[:-2, 1:-1] + u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:] - 4 * centre)


def serve(pipe, side):
    while tile := pipe.recv_bytes():
        u = np.frombuffer(bytearray(tile)).reshape(side + 2, -1)
        diffuse(u)
        pipe.send_bytes(u.ravel())


def in_place(side, tasks, _):
    u = np.ones((side + 2, side + 2))
    for _ in range(tasks):
        diffuse(u)


def through_pipe(side, tasks, pipe):
    tile = np.ones((side + 2) ** 2).tobytes()
    for _ in range(tasks):
        pipe.send_bytes(tile)
        tile = pipe.recv_bytes()


def threads_us(work, side, tasks, pipes):
    start = time.perf_counter()
    with ThreadPoolExecutor(len(pipes)) as pool:
        list(pool.map(lambda pipe: work(side, tasks, pipe), pipes))
    return (time.perf_counter() - start) / tasks * 1e6


def pipes_us(side, tasks, cores):
    ends = [multiprocessing.Pipe() for _ in range(cores)]
    for _, theirs in ends:
        multiprocessing.get_context("fork").Process(target=serve, args=(theirs, side)).start()
    result = threads_us(through_pipe, side, tasks, [ours for ours, _ in ends])
    for ours, _ in ends:
        ours.send_bytes(b"")
    return result


def stencil_us(folder, side, tasks, cores):
    with stencil.Job(cluster=folder) as job:
        tiles = (cores, TILES_PER_CORE)
        u = job.grid([side * n for n in tiles], tiles, star=True).field("u", 1.0)

        def run():
            for _ in job.steps(tasks // TILES_PER_CORE):
                job.launch(diffuse, stencil.write(stencil.halo(u)))

        run()
        return support.seconds(job, run) / tasks * 1e6


def main():
    args = support.options(__doc__, machines=1, cores=8).parse_args()
    cores = args.machines * args.cores
    with support.cluster(args) as folder:
        for side, tasks in [(32, 8000), (100, 4000)] * args.repeats:
            support.report(
                args,
                side=side,
                alone_us=threads_us(in_place, side, tasks, [None]),
                threads_us=threads_us(in_place, side, tasks, [None] * cores),
                pipes_us=pipes_us(side, tasks, cores),
                stencil_us=stencil_us(folder, side, tasks, cores),
            )


if __name__ == "__main__":
    main()
