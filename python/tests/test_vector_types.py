"""A vector keeps its 64 bits beside a narrower array, as its fetched array does."""

import numpy as np

import stencil


def test_a_narrow_array_does_not_narrow_a_vector() -> None:
    with stencil.Job(reference=True) as job:
        for number, dtype in (4_000_000, "i4"), (67108868.4, "f4"):
            vector = stencil.Vector([job.variable(number).get()] * 2)
            for function in np.maximum, np.minimum, np.hypot, np.remainder, np.power:
                for other in np.full(2, 2, dtype), np.dtype(dtype).type(2):
                    expected = function(vector.fetch(), other) * 1000
                    assert [*(function(vector, other) * 1000).fetch()] == [*expected]
