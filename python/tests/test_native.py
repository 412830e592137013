"""Every call of the C and Fortran interfaces."""

import math

import numpy as np
import pytest

from stencil import halo, write

pytestmark = pytest.mark.parametrize("language", ["c", "f"])


def test_tiles_parameters_and_sums(job, library, language):
    whole = np.random.default_rng(0).random((7, 9))
    grid = job.grid(whole.shape, (2, 3), halo=2, periodic=True)
    out, u = grid.field("out"), grid.field("u", whole)
    shift = getattr(library, f"{language}_shift")
    total = job.launch(shift, write(out), halo(u), 0.3, 5, reduce="sum")
    moved = np.roll(whole, 1, axis=0) + 0.3 * np.roll(whole, -1, axis=1)
    np.testing.assert_array_equal(out.fetch(), moved + 5 * np.arange(9))
    assert float(total) == math.fsum(moved.flat)


def test_lists_and_messages(job, library, language):
    mail = job.graph(3, [(0, 2), (1, 2), (2, 1)]).messages("mail", np.int32)
    got = job.list("got", np.int32)
    for _ in job.steps(2):
        job.launch(getattr(library, f"{language}_send"), write(mail))
        job.launch(getattr(library, f"{language}_receive"), write(got), halo(mail))
    assert [piece.tolist() for piece in got.fetch().values()] == [[], [221], [2, 112]]
