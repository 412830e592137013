"""The whole model through the Python interface, against plain NumPy."""

import math
import os
import socket
import threading
import warnings
from functools import partial
from types import SimpleNamespace

import numba
import numpy as np
import pytest

import stencil
from stencil import TASK, halo, write

RANDOM = np.random.default_rng(0)


def blur(u):
    return u[:-4, :-4] + 2 * u[4:, 1:-3] + 3 * u[2:-2, 4:]


@pytest.mark.parametrize("periodic", [False, True])
def test_halos_on_uneven_tiles(job, periodic):
    whole = RANDOM.random((17, 23, 2))
    grid = job.grid((17, 23), (3, 4), halo=2, periodic=periodic, corners=True)
    u = grid.field("u", whole)
    for _ in job.steps(3):
        u.map_overlap(blur)
        whole = blur(np.pad(whole, [(2, 2), (2, 2), (0, 0)], "wrap" if periodic else "constant"))
    np.testing.assert_array_equal(u.fetch(), whole)


def test_map_overlap_trims_a_padded_result(job):
    u = job.grid((6,), (3,), periodic=True).field("u", np.arange(6))
    u.map_overlap(np.roll, 1)
    assert u.fetch().tolist() == [5, 0, 1, 2, 3, 4]


def test_land_comes_and_goes(job):
    grid = job.grid((6,), (3,), mask=[1, 1, 0, 0, 1, 1])
    u = grid.field("u", 1.0)
    u.map_overlap(lambda u: u[:-2] + u[2:])
    np.testing.assert_array_equal(u.fetch(), [1, 1, np.nan, np.nan, 1, 1])
    job.edit(add=[1], remove=[2])
    u.map_overlap(lambda u: u[:-2] + u[2:])
    assert u.fetch(land=-1).tolist() == [1, 1, 1, 0, -1, -1]


def test_a_task_knows_its_place(job):
    def mark(u, task, whole, real):
        assert type(whole) is np.int64 and type(real) is np.float32
        u[...] = np.arange(35).reshape(5, 7)[task.index] + 100 * task.iteration + whole

    grid = job.grid((5, 7), (2, 3))
    u = grid.field("u", dtype=np.int32)
    job.end_iteration()
    job.launch(mark, write(u), TASK, np.int64(1000), np.float32(1), over=job.subset([1, 5]))
    expected = np.zeros((5, 7))
    for tile in map(grid.index, [1, 5]):
        expected[tile] = np.arange(1100, 1135).reshape(5, 7)[tile]
    np.testing.assert_array_equal(u.fetch(), expected)


def test_reductions_are_exact(job):
    whole = RANDOM.normal(size=(20, 20)) * 10.0 ** RANDOM.integers(-30, 30, (20, 20))
    u = job.grid(whole.shape, (3, 3)).field("u", whole)
    assert float(u.sum()) == math.fsum(whole.flat)
    low, tiles = job.launch(lambda u: (u, 1), u, reduce=("min", "sum"))
    assert (float(low), int(tiles), float(u.max())) == (whole.min(), 9, whole.max())


def test_arithmetic_on_values(job):
    job.graph(4)
    x = job.launch(lambda: 1, reduce="sum")
    numbers = [x + 1, 1 - x, np.float64(2) * x, 2 / x, -x, abs(-x), x.sqrt(), x.min(3), x.max(3)]
    assert list(map(float, numbers)) == [5, -3, 8, 0.5, -4, 4, 2, 3, 4]
    yes, no = x > 3, x < 4
    truths = [yes, no, x <= 4, x >= 5, x == 4, x != 4, yes | no, yes & no, yes & (x + 1), no | no]
    assert list(map(bool, truths)) == [True, False] * 5


def test_conditions_join_with_plain_flags(job):
    job.graph(1)
    for truth in (False, True):
        value = job.variable(truth)
        for flag in (False, True, np.False_, np.True_):
            joined = [value & flag, flag & value, value | flag, flag | value]
            assert list(map(bool, joined)) == [truth and flag] * 2 + [truth or flag] * 2


def test_a_variable_changed_in_place_is_carried_round_a_loop(job):
    job.graph(1)
    rounds, total, left, up, down = (job.variable(each) for each in (0, 0, 9, 1, 8))
    with job.repeat(9) as loop:
        rounds.set(rounds + 1)
        total += rounds
        left -= 1
        up *= 2
        down /= 2
        loop.until(rounds >= 3)
    assert list(map(float, (total, left, up, down))) == [6, 6, 8, 1]


def test_masked_terms_are_left_out_of_reductions(job):
    def kernel(u):
        sea = np.ma.masked_greater(u, 10)
        return sea, sea.max()

    u = job.grid((6,), (2,)).field("u", [-1.0, -2, 99, 99, 99, 99])
    assert list(map(float, job.launch(kernel, u, reduce=("sum", "max")))) == [-3, -1]


def test_nested_loops(job):
    def add(u, amount):
        u += amount
        return u

    u = job.grid((4,), (4,)).field("u")
    for _ in job.steps(2):
        limit = job.variable(0)
        with job.repeat() as outer:
            limit.set(limit + 1)
            count = job.variable(0)
            with job.repeat() as inner:
                count.set(count + 1)
                top = job.launch(add, write(u), count, reduce="max")
                inner.until(count >= limit)
            outer.until(limit >= 3)
    assert float(top) == 2 * (1 + 3 + 6)


def test_a_loop_that_raises_has_run_once_and_is_over(job):
    def add(u):
        u += 1

    u = job.grid((4,), (4,)).field("u")
    with pytest.raises(KeyError), job.repeat():
        job.launch(add, write(u))
        raise KeyError
    with pytest.raises(stencil.BadInput, match="never calls until"), job.repeat():
        job.launch(add, write(u))
    assert u.fetch().tolist() == [2] * 4


def test_lists_messages_and_a_changing_graph(job):
    def send(outbox, items):
        for reader in outbox.readers:
            outbox.send(reader, items.items)
            outbox.send(reader, [reader])
        items.items = []

    def receive(items, inbox):
        items.items = [item for source, got in inbox.items() for item in (-source, *got)]

    def pass_on():
        job.launch(send, write(mail), write(items))
        job.launch(receive, write(items), halo(mail))
        return {at: piece.tolist() for at, piece in items.fetch().items()}

    graph = job.graph([1, 2, 3], [(1, 2), (3, 2)])
    mail, items = graph.messages("mail", np.int64), job.list("items", np.int64)
    items.upload({1: [10, 11], 3: [30]})
    assert pass_on() == {1: [], 2: [-1, 10, 11, 2, -3, 30, 2], 3: []}
    graph.edit(disconnect=[(1, 2)], remove=[3], add=[7], connect=[(2, 7)])
    assert pass_on() == {1: [], 2: [], 7: [-2, -1, 10, 11, 2, -3, 30, 2, 7]}


def test_whole_arrays_from_a_grids_neighbours(job):
    def gather(own, others):
        own[0] = others[-1,][1] - others[1,][1]

    ring, pair = job.grid((3,), (3,), periodic=True), job.array("pair", 2)
    pair.upload([[0, 1], [0, 10], [0, 100]])
    job.launch(gather, write(pair), halo(pair, ring))
    assert [piece[0] for piece in pair.fetch().values()] == [90, -99, 9]


@numba.njit
def twice(x):
    return 2 * x


@numba.njit
def compiled(out, u):
    for i in range(len(out)):
        out[i] = twice(u[i + 2])
    return out.sum()


def test_numba(job):
    grid = job.grid((4,), (2,))
    out, u = grid.field("out"), grid.field("u", np.arange(4.0))
    assert float(job.launch(compiled, write(out), halo(u), reduce="sum")) == 12
    assert job.launch(lambda: compiled.targetoptions["nogil"], reduce="min") == 1


def test_numba_sees_new_outer_variables_once_it_is_told_to_compile_again(job):
    job.graph(1)
    rate = 0.0
    helper = numba.njit(lambda: rate)
    kernel = numba.njit(lambda: helper())
    for step in job.steps(2):
        rate = step + 0.5
        helper.recompile()
        kernel.recompile()
        assert float(job.launch(kernel, reduce="sum")) == rate


def test_a_kernel_sees_outer_variables_as_they_are_at_each_launch(job):
    job.graph(1)
    outer = 1
    kernel = lambda: outer  # noqa: E731
    first = job.launch(kernel, reduce="sum")
    outer = 2
    assert (float(first), float(job.launch(kernel, reduce="sum"))) == (1, 2)


class Physics:
    rate = 1

    def kernel(self):
        return self.scaled(1)

    def scaled(self, number):
        return number * self.rate


def test_so_it_does_through_helpers_attributes_and_keys(job):
    def helper():
        return outer

    job.graph(1)
    outer, physics, settings, options = 1, Physics(), {"rate": 1}, SimpleNamespace(rate=1)
    kernels = [lambda: helper(), partial(helper), physics.kernel, lambda: physics.rate]
    kernels += [lambda: settings["rate"], partial(lambda given: given.rate, options)]
    for rate in (1, 2, 3):
        outer = physics.rate = settings["rate"] = options.rate = rate
        assert [float(job.launch(each, reduce="sum")) for each in kernels] == [rate] * len(kernels)


def test_an_attribute_that_only_the_constructor_names_ships_nothing(job):
    class State:
        def __init__(self):
            self.rate, self.steps = outer, 0

    def kernel():
        return state.rate

    def build():
        return State().rate

    job.graph(1)
    outer = 1
    state = State()
    with warnings.catch_warnings():
        warnings.filterwarnings("error", ".*shipped again and again")
        for _ in range(60):
            state.steps += 1
            job.launch(kernel, reduce="sum")
    # But a kernel that names the class may call it.
    for outer in (2, 3):
        assert float(job.launch(build, reduce="sum")) == outer


def test_margins_are_filled_afresh_whatever_a_kernel_left_there(job):
    def warm(u):
        corners = u[::3, ::3].copy()
        u += 1
        return corners

    u = job.grid((4, 4), (2, 2)).field("u")
    sums = [float(job.launch(warm, write(halo(u)), reduce="sum")) for _ in range(3)]
    assert sums == [0, 4, 8]


def test_sizes_and_flags_may_come_from_numpy(job):
    job.graph(np.int64(2))
    assert job.array("x", np.int64(3)).fetch()[1].shape == (3,)
    u = job.grid((2,), (2,), periodic=np.True_).field("u", 1.0)
    assert float(job.launch(lambda u: u, halo(u), reduce="min")) == 1


def test_a_subset_is_declared_once(job):
    job.graph(3)
    ends = job.subset([0, 2])
    assert job.subset(np.array([2, 0])) is ends
    sums = [
        job.launch(lambda task: task.partition, TASK, reduce="sum", over=job.subset(members))
        for members in ([0, 2], [1, 2], [0, 2])
    ]
    assert [float(each) for each in sums] == [2, 3, 2]


def test_python_kernels_run_on_every_core_at_once(cluster):
    server = socket.create_server(("127.0.0.1", 0))
    address = server.getsockname()

    def count_processes():
        waiting = [server.accept()[0] for _ in range(6)]
        count = len({it.recv(4, socket.MSG_WAITALL) for it in waiting})
        for connection in waiting:
            with connection:
                connection.sendall(bytes([count]))

    def meet():
        with socket.create_connection(address, timeout=200) as connection:
            connection.sendall(os.getpid().to_bytes(4))
            return connection.recv(1)[0]

    threading.Thread(target=count_processes, daemon=True).start()
    with server, stencil.Job(cluster=cluster.folder, workers=3) as job:
        job.grid((6,), (6,))
        assert job.launch(meet, reduce="min") == 6
