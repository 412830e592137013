"""First placement and the balancer, as a driver and an operator see them."""

import os
import time

import numpy as np
import pytest
from support import PATIENCE_S

import stencil
from stencil import TASK, halo, write


def held(cluster, job):
    """How many partitions each worker holds, the fewest first."""
    return sorted(worker["partitions"] for worker in cluster.job(job.name)["workers"])


def steps_until(job, condition):
    """Counts steps until `condition` holds. It is asked only now and then, as it takes a while."""
    deadline = time.monotonic() + PATIENCE_S
    for step in job.steps():
        yield step
        if step % 100 == 99:
            if condition():
                return
            assert time.monotonic() < deadline, "it never happened"
            job.wait()


@pytest.mark.parametrize("form", ["cells", "tiles", "list", "dict"])
def test_hints_guide_the_first_placement(cluster, form):
    cost = np.array([4.0] * 2 + [1.0] * 16)
    with stencil.Job(cluster=cluster.folder, balance=False) as job:
        if form in ("cells", "tiles"):
            job.grid((36,), (18,), cost=cost if form == "tiles" else cost.repeat(2))
        else:
            job.graph(18, cost=cost if form == "list" else dict(enumerate(cost)))
        u = job.array("u", 1)
        u.upload(cost[:, None])
        np.testing.assert_array_equal(np.concatenate([*u.fetch().values()]), cost)
        assert held(cluster, job) == [2, 8, 8]


def test_tiles_that_are_mostly_land_count_for_less(cluster):
    sea = np.arange(18 * 8) % 8 == 0
    sea[: 3 * 8] = True
    with stencil.Job(cluster=cluster.folder, balance=False) as job:
        assert float(job.grid(sea.shape, (18,), mask=sea).field("u").sum()) == 0
        assert held(cluster, job) == [3, 7, 8]


@pytest.mark.parametrize(
    ("placement", "length", "is_scattered"),
    [("compact", 1, False), ("scattered", 4096, True), ("auto", 1, True), ("auto", 4096, False)],
)
def test_the_placement_decides_whether_neighbours_share_a_worker(
    cluster, placement, length, is_scattered
):
    def where(u):
        u[:] = int(os.environ["STENCIL_WORKER"].split("/")[0].lstrip("m"))

    with stencil.Job(cluster=cluster.folder, placement=placement) as job:
        job.graph(18, [(p, p + 1) for p in range(17)])
        u = job.array("u", length)
        job.launch(where, write(u))
        machines = [piece[0] for piece in u.fetch().values()]
        assert held(cluster, job) == [6, 6, 6]
    seen = np.count_nonzero(np.diff(machines))
    assert seen >= 12 if is_scattered else seen == 2


def test_an_unknown_placement_is_refused():
    with pytest.raises(stencil.BadInput, match="not 'cyclic'"):
        stencil.Job(reference=True, placement="cyclic")


def test_bad_hints_are_refused(job):
    with pytest.raises(stencil.BadInput, match="cost given for partition 1"):
        job.graph(2, cost=[1, -1])
    with pytest.raises(stencil.BadInput, match="3 items, for 2 partitions"):
        job.graph(2, cost=[1, 1, 1])
    with pytest.raises(stencil.BadInput, match="`cost` has shape"):
        job.grid((8,), (2,), cost=np.ones(3))


def test_a_graph_that_is_edited_all_the_time_is_balanced(cluster):
    def relax(u, others, task):
        time.sleep(0.004 if task.partition < 6 else 0.0005)
        u += 1 + sum(int(other[0]) for other in others.values()) % 7

    edges, expected = {(p, (p + 1) % 18) for p in range(18)}, np.zeros(18, np.int64)
    # Scattered, as it would be by default, it is even from the start.
    with stencil.Job(cluster=cluster.folder, placement="compact") as job:
        graph, u = job.graph(18, sorted(edges)), job.array("u", 1, np.int64)

        def is_balanced():
            patches = cluster.events(job.name, "patched")
            return any(patch["reason"].startswith("balancing") for patch in patches)

        for step in steps_until(job, is_balanced):
            if step % 3 == 0:
                graph.edit(**{"disconnect" if (0, 9) in edges else "connect": [(0, 9)]})
                edges ^= {(0, 9)}
            job.launch(relax, write(u), halo(u, graph), TASK)
            sources, readers = np.array(sorted(edges)).T
            expected += 1 + np.bincount(readers, expected[sources]).astype(np.int64) % 7
        np.testing.assert_array_equal(np.concatenate([*u.fetch().values()]), expected)
