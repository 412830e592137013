"""A native kernel cannot change its inputs or overrun its outputs unnoticed.

Most of these kernels act late, so that a check of only the first tasks would miss them.
"""

import resource
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from support import HERE, Cluster, memory_mib

import stencil
from stencil import halo, write

Venue = dict[str, Any]
LATE = 37
ALWAYS = -1


@pytest.fixture(scope="module")
def kernels() -> stencil.Library:
    return stencil.build(HERE / "guarded.c", flags=["-fopenmp", "-w"])


@pytest.fixture
def one_worker(tmp_path: Path) -> Iterator[Venue]:
    with Cluster(tmp_path / "cluster", machines=1, cores=2) as cluster:
        yield {"cluster": cluster.folder}


def run(venue: Venue, *kernels: Any, when: int = LATE, items: int = 100) -> list[float]:
    """Returns the first items of the output and the input."""
    with stencil.Job(**venue) as job:
        job.graph(1)
        out, u = job.array("out", (items,)), job.array("u", (items,))
        job.launch(lambda u: u.fill(1), write(u))
        for _ in job.steps(LATE + 3):
            for kernel in kernels:
                job.launch(kernel, write(out), u, when)
        return [float(job.launch(lambda it: it[0], it, reduce="sum")) for it in (out, u)]


@pytest.mark.parametrize("items", [1, 700_000])
@pytest.mark.parametrize("name", ["adds", "clears", "adds_in_a_thread", "adds_in_a_team"])
def test_a_write_fails_the_job(venue: Venue, kernels: Any, name: str, items: int) -> None:
    with pytest.raises(stencil.JobFailed, match=f"iteration {LATE}.*wrote to `u`, which is read-"):
        run(venue, getattr(kernels, name), items=items)


def test_so_does_one_by_a_system_call(venue: Venue, kernels: Any) -> None:
    with pytest.raises(stencil.JobFailed, match=f"iteration {LATE}.*which is read-only"):
        run(venue, kernels.reads_a_file)


@pytest.mark.parametrize("items", [1, 1000])
def test_and_one_to_a_halo(venue: Venue, kernels: Any, items: int) -> None:
    refusal = pytest.raises(stencil.JobFailed, match=f"iteration {LATE}.*wrote to a halo of `u`")
    with refusal, stencil.Job(**venue) as job:
        ring, u = job.graph(2, [(0, 1), (1, 0)]), job.array("u", (items,))
        for _ in job.steps(LATE + 3):
            job.launch(lambda u: u.fill(1), write(u))
            job.launch(kernels.adds_to_a_halo, halo(u, ring))


def test_a_worker_lends_inputs_read_only_again_after_a_store(
    one_worker: Venue, kernels: Any
) -> None:
    assert run(one_worker, kernels.stores_back, kernels.asks_for_access) == [1, 1]


@pytest.mark.parametrize(("when", "total"), [(LATE, 1), (ALWAYS, LATE + 3)])
def test_storing_the_same_value_is_allowed(
    venue: Venue, kernels: Any, when: int, total: int
) -> None:
    assert run(venue, kernels.stores_back, when=when) == [total, 1]


def test_fortran_may_copy_out(job: stencil.Job) -> None:
    kernel = stencil.build(HERE / "guarded.f90", flags=["-O0"]).copies_out
    job.graph(8)
    total, u = job.array("total", (1,)), job.array("u", (64, 64))
    job.launch(lambda u: u.fill(1), write(u))
    for _ in job.steps(50):
        job.launch(kernel, write(total), u)
    assert float(job.launch(lambda total: total, total, reduce="sum")) == 8 * 50 * 64


def test_one_task_s_store_does_not_hide_another_s_write(one_worker: Venue, kernels: Any) -> None:
    refusal = pytest.raises(stencil.JobFailed, match=r"`adds_slowly`.*wrote to `u`")
    with refusal, stencil.Job(**one_worker) as job:
        job.graph(2)
        out, u = job.array("out", (1,)), job.array("u", (1,))
        first, second = job.subset([0]), job.subset([1])
        for _ in job.steps(LATE + 3):
            job.launch(kernels.stores_back_slowly, write(out), u, LATE, over=first)
            job.launch(kernels.adds_slowly, write(out), u, LATE, over=second)


def test_a_store_is_allowed_under_a_library_s_own_handler(one_worker: Venue, kernels: Any) -> None:
    with stencil.Job(**one_worker) as job:
        job.graph(1)
        out, u = job.array("out", (1,)), job.array("u", (1,))
        job.launch(kernels.installs_a_handler, write(out), u, ALWAYS)
        job.launch(kernels.stores_back, write(out), u, ALWAYS)
        assert float(job.launch(lambda out: out, out, reduce="sum")) == 0


@pytest.mark.parametrize("items", [3, 511])
@pytest.mark.parametrize(
    ("name", "side"),
    [
        ("overruns", "beyond the end"),
        ("copies_too_much", "beyond the end"),
        ("underruns", "before the start"),
    ],
)
def test_an_overrun_fails_the_job(
    venue: Venue, kernels: Any, name: str, side: str, items: int
) -> None:
    with pytest.raises(stencil.JobFailed, match=f"iteration {LATE}.*wrote {side} of `out`"):
        run(venue, getattr(kernels, name), items=items)


def test_canaries_follow_a_list_that_is_resized(venue: Venue, kernels: Any) -> None:
    refusal = pytest.raises(stencil.JobFailed, match=r"iteration 2.*beyond the end of `items`")
    with refusal, stencil.Job(**venue) as job:
        job.graph(1)
        items = job.list("items")
        for step in job.steps(3):
            job.launch(kernels.overruns_a_list, write(items), 243 if step == 2 else 0)


def test_a_sample_finds_a_kept_pointer(tmp_path: Path, kernels: Any) -> None:
    refusal = pytest.raises(stencil.JobFailed, match=r"wrote to `[uv]`")
    cluster = Cluster(tmp_path / "cluster", machines=1, cores=1)
    with cluster, refusal, stencil.Job(cluster=cluster.folder) as job:
        job.graph(1)
        u, v = job.array("u", (100,)), job.array("v", (100,))
        for _ in job.steps(8):
            job.launch(kernels.keeps_its_output, write(v), u, ALWAYS)
            u, v = v, u


def test_a_forked_child_reads_fields_and_cannot_change_them(venue: Venue, kernels: Any) -> None:
    assert run(venue, kernels.forks) == [0, 1]


def test_a_crash_is_still_a_crash(one_worker: Venue, kernels: Any) -> None:
    with pytest.raises(stencil.JobFailed, match=r"(?s)segmentation fault.*crashes"):
        run(one_worker, kernels.crashes)


def test_a_field_that_is_only_read_is_held_once(tmp_path: Path, kernels: Any) -> None:
    mib, items = 256, 256 << 17
    with (
        Cluster(tmp_path / "cluster", machines=1, cores=2) as cluster,
        stencil.Job(cluster=cluster.folder, checkpoint_every=3600) as job,
    ):
        grid = job.grid((items,), (64,))
        out, u = job.array("out", (1,)), grid.field("u", np.ones(items))
        job.launch(kernels.stores_back, write(out), u, LATE)
        job.wait()
        (worker,) = cluster.pids("worker")
        files = Path(f"/proc/{worker}/fd").iterdir()
        arena = next(it for it in files if "stencil-arena" in str(it.resolve()))
        shared_mib = arena.stat().st_blocks / 2048
        assert mib <= shared_mib < 1.05 * mib
        assert memory_mib(worker, "RssAnon") < mib * 0.75


@pytest.mark.parametrize("limit", [resource.RLIMIT_AS, resource.RLIMIT_FSIZE], ids=["-v", "-f"])
def test_inputs_are_hashed_under_ulimit(tmp_path: Path, kernels: Any, limit: int) -> None:
    with Cluster(tmp_path / "cluster", machines=1, cores=1) as cluster:
        (worker,) = cluster.pids("worker")
        resource.prlimit(worker, limit, (1 << 40, 1 << 40))
        refusal = pytest.raises(stencil.JobFailed, match=f"iteration {LATE}.*wrote to `u`")
        with refusal, stencil.Job(cluster=cluster.folder) as job:
            job.graph(1)
            out, u = job.array("out", (1,)), job.array("u", (1,))
            for _ in job.steps(LATE + 3):
                job.launch(kernels.adds, write(out), u, LATE)
