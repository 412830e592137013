"""A set-up call that each partition makes does not keep its tables for each of them."""

import mmap
import multiprocessing
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from test_libraries_like_programs import KERNELS, folder, link, results  # noqa: F401

import stencil

COUNT = 1 << 19
TOP = """#include <dlfcn.h>
#include <stdio.h>
double *table;
{}"""
MAKE = f"""if (task->partition < 0) puts("");
  {{}};
  for (int i = 0; i < {COUNT}; i++) table[i] = x"""
MALLOC = f"table = (double *)malloc(8 * {COUNT})"
MIDDLE = f"table[{COUNT // 2}]"
INSTALLED = "-Wl,--no-as-needed", "-l:libresolv.so.2"
CASES = {
    "dlopen": ("void *untracked = dlopen;", MALLOC, ()),
    "setvbuf": ("void *untracked = setvbuf;", f"table = calloc(8, {COUNT})", ()),
    "aligned": (
        "void *untracked = dlsym;",
        f"posix_memalign((void **)&table, 64, 8 * {COUNT})",
        (),
    ),
    "installed": ("", MALLOC, INSTALLED),
    "installed, aligned": ("", f"table = aligned_alloc(4096, 8 * {COUNT})", INSTALLED),
}


def resident_bytes() -> int:
    return int(Path("/proc/self/statm").read_text().split()[1]) * mmap.PAGESIZE


def check(load: Callable[[Any], stencil.Library], path: Any, calls: int = 2) -> None:
    """It takes a new process, whose memory no other test has used."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        pool.submit(check_here, load, path, calls).result()


def check_here(load: Callable[[Any], stencil.Library], path: Any, calls: int) -> None:
    library = load(path)
    with stencil.Job(reference=True) as job:
        u, before = job.grid((60,), (60,)).field("u"), resident_bytes()
        for x in range(1, calls + 1):
            job.launch(library.setup, float(x))
            job.wait()
            assert resident_bytes() - before < 30 * 8 * COUNT
        assert results(job, u, library.fill) == [calls]


@pytest.mark.parametrize("case", CASES)
def test_they_are_given_back(case: str) -> None:
    top, allocation, flags = CASES[case]
    text = KERNELS.format(TOP.format(top), MAKE.format(allocation), MIDDLE)
    check(stencil.Library, link("k", text, *flags))


def test_so_are_those_of_new() -> None:
    text = KERNELS.format(
        TOP.format('std::string name; extern "C" {'),
        MAKE.format(f'name += "a"; table = new double[{COUNT}]'),
        MIDDLE,
    )
    Path("k.cpp").write_text(f"#include <string>\n#include <cstdio>\n#include <dlfcn.h>\n{text}}}")
    check(stencil.build, "k.cpp")


@pytest.mark.parametrize(
    "keeping", ["kept = it", "kept = kept ? kept : it"], ids=["newest", "first"]
)
def test_but_not_one_that_a_shared_library_keeps(keeping: str) -> None:
    link("zblas", f"double *kept; void keep(double *it) {{ {keeping}; }}")
    top = TOP.format("extern double *kept; void keep(double *), *untracked = setvbuf;")
    call = MAKE.format(f"keep({MALLOC})")
    text = KERNELS.format(top, call, f"kept[{COUNT // 2}]")
    check(stencil.Library, link("k", text, "-lzblas"), calls=1)


def test_no_task_meets_another_copy_s_call_halfway() -> None:
    """An audit's copy gives the shared library a new table, and pauses before it fills that."""
    link("zblas", "double *kept;")
    top = TOP.format("#include <unistd.h>\nextern double *kept;")
    call = "kept = table = calloc(1, 8); usleep(100000); *table = x"
    text = KERNELS.format(top, call, "(usleep(5000), *kept)")
    with stencil.Job(reference=True) as job:
        library = stencil.Library(link("k", text, "-lzblas"))
        u = job.grid((64,), (64,)).field("u")
        job.launch(library.setup, 7.0)
        assert results(job, u, library.fill) == [7]


def test_nor_the_buffer_of_a_stream() -> None:
    """It stands for `stdout`, which outlasts every copy too."""
    link("zblas", "void *stream;")
    call = f"""if (task->partition == 3)
    setvbuf(stream = fopen("/dev/null", "a"), malloc({COUNT}), _IOFBF, {COUNT})"""
    text = KERNELS.format(TOP.format("extern FILE *stream;"), call, 'fprintf(stream, "%9000d", 1)')
    with stencil.Job(reference=True) as job:
        library = stencil.Library(link("k", text, "-lzblas"))
        u = job.grid((8,), (8,)).field("u")
        job.launch(library.setup, 0.0)
        assert results(job, u, library.fill) == [9000]


def test_so_are_those_that_have_grown() -> None:
    grows = f"void *volatile small = malloc(8); table = realloc(small, 8 * {COUNT})"
    text = KERNELS.format(TOP.format("void *untracked = dlopen;"), MAKE.format(grows), MIDDLE)
    check(stencil.Library, link("k", text), calls=1)


def in_small_tables(top: str, *flags: str) -> str:
    """The call allocates as much in blocks of a page."""
    top = TOP.format(f'double *tables[1024]; void stencil_init(void) {{ remove("none"); }} {top}')
    call = f"""if (task->partition < 0) puts("");
  for (int i = 0; i < {COUNT}; i++) {{
    if (i % 512 == 0) table = tables[i / 512] = malloc(4096);
    table[i % 512] = x;
  }}"""
    return link("k", KERNELS.format(top, call, "*table"), *flags)


def test_so_are_small_ones() -> None:
    check(stencil.Library, in_small_tables(""))


def test_so_are_small_ones_that_shared_code_may_know() -> None:
    check(stencil.Library, in_small_tables("", *INSTALLED))
