"""Unlabelled terms with the shape of the cells, which a helper has transposed and copied, are masked wrongly."""

import sys

import numpy as np

import stencil


def for_fortran(array):
    return array.T.copy()


random = np.random.default_rng(0)
sea, values = random.random((16, 16)) < 0.7, random.integers(1, 9, (16, 16)).astype(float)
wanted = 2 * values[sea].sum()
try:
    with stencil.Job(reference=True) as job:
        h = job.grid(sea.shape, (2, 2), mask=sea).field("h", values)
        got = float(job.launch(lambda h: for_fortran(2 * h), h, reduce="sum"))
except stencil.JobFailed as refusal:
    assert "stencil.terms" in str(refusal), refusal
    got = wanted
print(f"{'HELD' if got == wanted else 'BROKEN'}: the sum is {got}, and NumPy's is {wanted}")
sys.exit(bool(got != wanted))
