"""Bugs of compiled kernels that are still open."""

from pathlib import Path

import pytest
from support import Cluster
from test_libraries_like_programs import KERNELS, link, results

import stencil


@pytest.fixture(autouse=True)
def folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


@pytest.mark.xfail(strict=True, raises=stencil.JobFailed, reason="Late launch with scratch")
def test_a_launch_with_numbers_may_use_scratch_in_a_loop() -> None:
    library = stencil.Library(link("k", KERNELS.format("double work;", "work = x", "0")))
    with stencil.Job(reference=True) as job:
        job.grid((1,), (1,)).field("u")
        for step in job.steps(130):
            job.launch(library.setup, float(step))


@pytest.mark.xfail(strict=True, raises=stencil.JobFailed, reason="Installed library's statics")
def test_each_copy_has_its_own_vendor_s_library(cluster: Cluster) -> None:
    link("zblas", "double dt = 1;")
    library = stencil.Library(
        link("k", KERNELS.format("extern double dt;", "dt *= x", "dt"), "-lzblas")
    )
    with stencil.Job(cluster=cluster.folder) as job:
        u = job.grid((4,), (4,)).field("u")
        job.launch(library.setup, 3600.0)
        assert results(job, u, library.fill) == [3600]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Common library is split")
def test_stencil_init_reaches_a_common_library() -> None:
    link("common", "double g = 1;")
    a, b = (
        stencil.Library(link(name, KERNELS.format(f"extern double g; {init}", "", "g"), "-lcommon"))
        for name, init in [("a", "void stencil_init(void) { g = 7; }"), ("b", "")]
    )
    with stencil.Job(reference=True) as job:
        found = results(job, job.grid((1,), (1,)).field("u"), a.fill, b.fill)
    assert found == [7, 7]
