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


def test_nor_does_ldexp() -> None:
    with stencil.Job(reference=True) as job:
        vector = stencil.Vector([job.variable(4_000_001).get()])
        assert np.ldexp(vector, np.int32(3)).fetch() == [32_000_008]


def test_a_function_that_waits_sees_the_type_of_the_whole_vector() -> None:
    with stencil.Job(reference=True) as job:
        for row in (4_000_001, 3), (4_000_001, 2.5), (True, False):
            vector = stencil.Vector([job.variable(it).get() for it in row])
            for function in np.ldexp, np.power, np.hypot:
                for other in 3, np.int8(3), np.full(2, 3, "i4"):
                    expected, found = function(np.array(row), other), function(vector, other)
                    assert repr(found.fetch()) == repr(expected)
