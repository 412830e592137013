"""Random numbers for kernels, against NumPy's own Philox generator."""

import os
import signal

import numba
import numpy as np
import pytest

import stencil
from stencil import write


def numpy_stream(seed, iteration, number, partition=-1):
    counter = [0, number, partition + 1, 0]
    return np.random.Generator(np.random.Philox(key=[seed, iteration], counter=counter))


def python_draw(own, shared, generator, noise):
    own[:] = generator.random(len(own))
    shared[:] = noise


@pytest.mark.parametrize("language", ["python", "numba", "c", "f"])
def test_every_language_draws_what_numpy_does(job, library, language):
    kernels = {"python": python_draw, "numba": numba.njit(python_draw)}
    kernel = kernels.get(language) or getattr(library, f"{language}_draw")
    grid = job.grid((21,), (3,))
    own, shared = grid.field("own"), grid.field("shared")
    for _ in job.steps(2):
        job.launch(kernel, write(own), write(shared), stencil.random(5), stencil.noise(own, 6))
    by_tile = [numpy_stream(5, 1, 1, partition).random(7) for partition in range(3)]
    np.testing.assert_array_equal(own.fetch(), np.concatenate(by_tile))
    np.testing.assert_array_equal(shared.fetch(), numpy_stream(6, 1, 2).random(21))


def add(u, noise):
    u += noise


@pytest.mark.parametrize("distribution", ["uniform", "normal"])
def test_noise_does_not_depend_on_the_tiling_or_on_who_runs_the_loop(venue, distribution):
    def run(tiles, on_workers):
        with stencil.Job(**venue) as job:
            u = job.grid((9, 7, 5), tiles).field("u", extra=[3])
            noise, rounds = stencil.noise(u, 1, distribution), job.variable(0)
            if on_workers:
                with job.repeat() as loop:
                    job.launch(add, write(u), noise)
                    rounds += 1
                    loop.until(rounds == 3)
            for _ in range(1 if on_workers else 4):
                job.launch(add, write(u), noise)
            return u.fetch()

    whole = run((1, 1, 1), False)
    np.testing.assert_array_equal(run((2, 3, 2), True), whole)
    if distribution == "uniform":
        expected = sum(numpy_stream(1, 0, number).random(whole.shape) for number in (1, 2, 3, 4))
        np.testing.assert_array_equal(whole, expected)
    else:
        assert abs(whole.mean()) < 0.2 and abs(whole.std() - 2) < 0.2


@pytest.mark.parametrize("language", ["c", "f"])
def test_normal_draws(job, library, language):
    u = job.grid((40_000,), (4,)).field("u")
    job.launch(getattr(library, f"{language}_draw_normal"), write(u), stencil.random())
    draws = u.fetch()
    moments = [np.mean(draws**power) for power in (1, 2, 3, 4)]
    np.testing.assert_allclose(moments, [0, 1, 0, 3], atol=0.1)
    assert len(np.unique(draws)) == len(draws)


def test_draws_are_the_same_after_a_rollback(own_cluster):
    def stir(u, chance, noise):
        u += chance.random(u.shape) + noise

    def run(**venue):
        with stencil.Job(**venue) as job:
            u = job.grid((8, 8), (2, 2)).field("u")
            for step in job.steps(4):
                rounds = job.variable(0)
                with job.repeat() as loop:
                    job.launch(stir, write(u), stencil.random(1), stencil.noise(u, 2, "normal"))
                    rounds += 1
                    loop.until(rounds == 3)
                if step == 2 and "cluster" in venue:
                    job.wait()
                    os.kill(own_cluster.pids("worker")[0], signal.SIGKILL)
            return u.fetch()

    np.testing.assert_array_equal(run(cluster=own_cluster.folder), run(reference=True))
