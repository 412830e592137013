"""A launch with numbers alone adds each partition's line to its log once."""

import shutil
from pathlib import Path

import pytest
from support import Cluster
from test_libraries_like_programs import KERNELS, SPLIT, folder, link, results  # noqa: F401

import stencil

TOP = "#include <stdio.h>\ndouble rate; FILE *file;"
ADDS = 'file = fopen("log", "a"); fprintf(file, "%d\\n", (int)task->partition)'
SETS = f"rate = x; {ADDS}; fclose(file); file = 0"


def lines() -> list[int]:
    return sorted(map(int, Path("log").read_text().split()))


@SPLIT
def test_although_it_sets_something() -> None:
    """The second library's copy of the common one has missed the call."""
    link("common", "double rate;")
    top = TOP.replace("double", "extern double")
    a, b = (
        stencil.Library(link(name, KERNELS.format(top, call, "rate"), "-lcommon"))
        for name, call in [("a", SETS), ("b", "")]
    )
    with stencil.Job(reference=True) as job:
        u = job.grid((8,), (8,)).field("u")
        job.launch(a.setup, 3.0)
        assert results(job, u, b.fill) == [3]
    assert lines() == [*range(8)]


def test_a_log_that_it_keeps_open_loses_none(cluster: Cluster) -> None:
    text = KERNELS.format(TOP, ADDS, 'fputs("-1\\n", file) < 0')
    library = stencil.Library(link("k", text))
    with stencil.Job(cluster=cluster.folder, balance=False) as job:
        u = job.grid((8,), (8,)).field("u")
        job.launch(library.setup, 0.0)
        results(job, u, *[library.fill] * 20)
    assert lines().count(-1) == 8 * 20


LOSES = pytest.mark.xfail(strict=True, raises=FileNotFoundError, reason="Log of one partition")


@pytest.mark.parametrize(("chosen", "other"), [(0, -1), (3, -1), pytest.param(3, 0, marks=LOSES)])
def test_one_partition_may_keep_a_log_open(chosen: int, other: int) -> None:
    is_chosen = f"task->partition == {chosen}"
    opens = f"""if ({is_chosen}) file = fopen("log", "a");
  if (task->partition == {other}) file = fopen("other", "a")"""
    adds = f'({is_chosen} && file && fputs("1\\n", file), 0)'
    library = stencil.Library(link("k", KERNELS.format(TOP, opens, adds)))
    with stencil.Job(reference=True) as job:
        u = job.grid((8,), (8,)).field("u")
        job.launch(library.setup, 0.0)
        results(job, u, *[library.fill] * 5)
    assert lines() == [1] * 5


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Launch with numbers alone is skipped"
)
def test_although_its_partitions_move(own_cluster: Cluster) -> None:
    library = stencil.Library(link("k", KERNELS.format(TOP, SETS, "rate")))
    with stencil.Job(cluster=own_cluster.folder) as job:
        u = job.grid((8,), (8,)).field("u")
        job.launch(library.setup, 1.0)
        job.wait()
        for machine in range(4, 8):
            own_cluster.run("up", "--machines", machine + 1, "--cores", 1)
        for machine in range(4):
            own_cluster.run("drain", f"m{machine}")
        results(job, u, library.fill)
    assert lines() == [*range(8)]


def test_although_another_library_follows_a_call_that_keeps_its_log() -> None:
    link("common", "double rate;")
    top = TOP.replace("double", "extern double")
    a, b = (
        stencil.Library(link(name, KERNELS.format(top, call, "rate"), "-lcommon"))
        for name, call in [("a", f"rate = x; {ADDS}"), ("b", "")]
    )
    with stencil.Job(reference=True) as job:
        u = job.grid((1,), (1,)).field("u")
        job.launch(a.setup, 3.0)
        results(job, u, b.fill)
    assert lines() == [0]


def test_although_a_copy_has_missed_it() -> None:
    """A library with equal code takes the only copy, so the first needs another."""
    first = link("k", KERNELS.format(TOP, f"{ADDS}; fclose(file); file = 0", "0"))
    with stencil.Job(reference=True) as job:
        u = job.grid((8,), (8,)).field("u")
        a, b = stencil.Library(first), stencil.Library(shutil.copy(first, "libother.so"))
        for library, x in (a, 1.0), (b, 1.0), (b, 2.0):
            job.launch(library.setup, x)
        results(job, u, a.fill)
    assert lines() == sorted([*range(8)] * 3)
