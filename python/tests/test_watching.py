"""A kernel sees outer data as it is at the launch, and is shipped again only when that changes."""

from dataclasses import dataclass
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

import stencil


@pytest.fixture
def result(job):
    job.graph(1)
    return lambda kernel: float(job.launch(kernel, reduce="sum"))


def test_attributes_in_slots(result):
    @dataclass(slots=True)
    class Physics:
        rate: float

    physics = Physics(1.0)

    def kernel():
        return physics.rate

    assert result(kernel) == 1
    physics.rate = 2.0
    assert result(kernel) == 2


def test_what_containers_hold(result):
    layers, options, rates = (SimpleNamespace(depth=1),), {"start": 10}, {3: 100}
    weights, seas = [1000], {10_000}

    def kernel():
        return sum([layers[0].depth, rates[3], *weights, *seas], **options)

    assert result(kernel) == 11_111
    layers[0].depth = 2
    assert result(kernel) == 11_112
    options["start"] = 20
    assert result(kernel) == 11_122
    rates[3] = 200
    assert result(kernel) == 11_222
    weights.append(1000)
    assert result(kernel) == 12_222
    seas.add(20_000)
    assert result(kernel) == 32_222


def test_a_small_array_that_changes_in_place(result):
    rates = np.zeros(3)
    kernel = partial(np.sum, rates)
    for step in range(6):
        rates[1] = step // 2
        assert result(kernel) == step // 2


def test_a_large_array_that_changes_in_place_is_refused(result):
    forcing = np.zeros((300, 300))[:, ::2]

    def kernel():
        return forcing

    assert [result(kernel), result(kernel)] == [0, 0]
    forcing[7, 7] = 1
    with pytest.raises(stencil.BadInput, match="changed in place"):
        result(kernel)
    forcing = forcing.copy()
    assert result(kernel) == 1


def test_attributes_that_only_the_driver_uses(job):
    class Model:
        def __init__(self):
            self.rate, self.total = 2.0, None
            self.history = []

        def kernel(self):
            return self.rate

    job.graph(1)
    model = Model()
    for _ in job.steps(3):
        # No kernel could be shipped with a value.
        model.total = job.launch(model.kernel, reduce="sum")
        model.history.append(float(model.total))
    assert model.history == [2, 2, 2]
