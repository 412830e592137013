"""Libraries that share a common one keep their own flags, and their own `stencil_init`."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from test_libraries_like_programs import KERNELS, SPLIT, folder, link, put, results, u  # noqa: F401

import stencil

READER = """
module {0}
  real(8) :: depth
end module
integer(c_int) function setup(task) bind(C)
  use stencil
  use {0}
  type(stencil_task) :: task
  interface
    subroutine share(x) bind(C)
      use iso_c_binding
      real(c_double) :: x
    end subroutine
  end interface
  open(10, file='{0}.bin', access='stream', action='read'); read(10) depth; close(10)
  call share(depth)
  setup = STENCIL_OK
end function
integer(c_int) function fill(task) bind(C)
  use stencil
  use {0}
  type(stencil_task) :: task
  real(c_double), pointer :: u(:)
  real(8) :: again
  open(10, file='{0}.bin', access='stream', action='read'); read(10) again; close(10)
  call stencil_write(task, 1, u)
  u = depth + again
  fill = STENCIL_OK
end function
"""


@SPLIT
def test_each_reads_files_in_its_own_byte_order(job: stencil.Job, u: stencil.Field) -> None:  # noqa: F811
    link("common", "double sum; void share(double *x) { sum += *x; }")
    common = f"-L{Path.cwd()}", "-lcommon", f"-Wl,-rpath,{Path.cwd()}"
    libraries = []
    for name, kind, *flags in ("ice", ">f8", "-fconvert=big-endian"), ("ocean", "<f8"):
        np.array([2.5], kind).tofile(f"{name}.bin")
        source = put(f"{name}.f90", READER.format(name))
        libraries.append(stencil.build(source, flags=[*common, *flags]))
        job.launch(libraries[-1].setup, 0)
    total = stencil.Library(link("t", KERNELS.format("extern double sum;", "", "sum"), "-lcommon"))
    assert results(job, u, *(it.fill for it in [*libraries, total])) == [5, 5, 5]


@SPLIT
def test_each_has_its_own_rounding(job: stencil.Job, u: stencil.Field) -> None:  # noqa: F811
    link("common", "double g;")
    top, is_upward = "#include <fenv.h>\nextern double g;", "g + (fegetround() == FE_UPWARD)"
    a, b = (
        stencil.Library(link(name, KERNELS.format(top, call, is_upward), "-lcommon", "-lm"))
        for name, call in [("a", "g = x; fesetround(FE_UPWARD)"), ("b", "g += x")]
    )
    job.launch(a.setup, 10.0)
    job.launch(b.setup, 10.0)
    assert results(job, u, a.fill, b.fill) == [21, 20]


@pytest.mark.parametrize(
    "common",
    [
        "double d, *g = &d; void set(double x) { *g = x; }",
        "double d = 1025, *g = &d; void set(double x) { *g = x; }",
        "double d, *g = &d; void set(double x) { if (!*g) *g = x; }",
        "double *g; void set(double x) { g = g ? g : __builtin_malloc(8); *g = x; }",
        "double d, *g = &d; int n; void set(double x) { if (!n++) *g = x; }",
        "double d, *g = &d; int n; void set(double x) { n++; *g = x; }",
        "double *g; int n; void set(double x) { if (!n++) *(g = __builtin_malloc(8)) = x; }",
    ],
    ids=["plain", "default", "once", "allocated", "counted once", "counted", "allocated once"],
)
def test_each_gets_what_its_own_init_has_set(
    job: stencil.Job,
    u: stencil.Field,  # noqa: F811
    common: str,
) -> None:
    link("common", common)
    assert after_inits(job, u) == [1025, 917]


ALLOCATES = "double *g; void set(double x) { if (!g) g = __builtin_malloc(800); *g = x; }"
ALLOCATES_ONCE = "double *g; void set(double x) { if (!g) *(g = __builtin_malloc(800)) = x; }"


@pytest.mark.parametrize("common", [ALLOCATES, ALLOCATES_ONCE], ids=["always", "once"])
@pytest.mark.parametrize("taker", ["dlopen", "setvbuf"])
def test_so_it_does_if_blocks_may_be_given_away(
    job: stencil.Job,
    u: stencil.Field,  # noqa: F811
    common: str,
    taker: str,
) -> None:
    link("common", f"#include <dlfcn.h>\n#include <stdio.h>\nvoid *taker = {taker}; {common}")
    assert after_inits(job, u) == [1025, 917]


@pytest.mark.parametrize("condition", ["true", "!g"], ids=["always", "once"])
def test_so_it_does_in_a_vector_beside_a_string(
    job: stencil.Job,
    u: stencil.Field,  # noqa: F811
    condition: str,
) -> None:
    source = """#include <string>
#include <vector>
std::vector<double> table; std::string name; double *g;
extern "C" void set(double x) { name = "sea"; if (%s) table.assign(9, x); g = table.data(); }"""
    line = "c++", "-shared", "-fPIC", put("common.cc", source % condition), "-o", "libcommon.so"
    subprocess.run(line, check=True)
    assert after_inits(job, u) == [1025, 917]


def test_so_it_does_in_a_block_that_the_system_allocates() -> None:
    source = "double *g; void set(double x) { if (!g) g = valloc(8); *g = x; }"
    link("common", f"#include <stdlib.h>\n{source}")
    with stencil.Job(reference=True) as job:
        found = after_inits(job, job.grid((4,), (4,)).field("u"))
    assert found == [1025, 917]


@pytest.mark.parametrize(
    "common",
    [
        "double d, *g = &d; int n; int set(double x) { *g = x; return ++n; }",
        "double *g; int set(double x) { g = g ? g : valloc(8); *g = x; return 0; }",
        "double *g; int set(double x) { if (!*g) *g = x; return 0; }"
        "__attribute__((constructor)) void make(void) { *(g = valloc(8)) = 0; }",
        "double d, *g = &d; int set(double x) { if (*g) exit(1); *g = x; return 0; }",
        "double d, *g = &d; int set(double x) { assert(!*g); *g = x; return 0; }",
    ],
    ids=["numbered", "unseen", "constructed", "exits", "asserts"],
)
def test_so_it_does_if_it_keeps_what_it_is_given(
    job: stencil.Job,
    u: stencil.Field,  # noqa: F811
    common: str,
) -> None:
    link("common", f"#include <assert.h>\n#include <stdlib.h>\n{common}")
    init = "static int n; int set(double); void stencil_init(void) { n = set(%d); }"
    assert after_inits(job, u, init) == [1025, 917]


@pytest.mark.parametrize(
    "inits",
    [("own = 1", "own = 2"), ("own = 1", "g = 5"), ("g = 5", "own = 2"), ("g = 5", "g = 5")],
    ids=["neither", "the reader", "the writer", "both alike"],
)
@SPLIT
def test_calls_reach_it_unless_the_inits_disagree(
    job: stencil.Job,
    u: stencil.Field,  # noqa: F811
    inits: tuple[str, str],
) -> None:
    link("common", "double g, dt;")
    top = "extern double g, dt; static double own; void stencil_init(void) { %s; }"
    a, b = (
        stencil.Library(link(name, KERNELS.format(top % init, "dt = x", "dt"), "-lcommon"))
        for name, init in zip("ab", inits, strict=True)
    )
    job.launch(a.setup, 3.0)
    assert results(job, u, a.fill, b.fill) == [3, 3]


def after_inits(
    job: stencil.Job,
    u: stencil.Field,  # noqa: F811
    init: str = "void set(double); void stencil_init(void) { set(%d); }",
) -> list[float]:
    """What two libraries find in the common one, which their `stencil_init` give 1025 and 917."""
    top = f"extern double *g; double dt; {init}"
    a, b = (
        stencil.Library(link(f"k{it}", KERNELS.format(top % it, "dt = x", "*g"), "-lcommon"))
        for it in (1025, 917)
    )
    job.launch(a.setup, 1.0)
    job.launch(b.setup, 2.0)
    return results(job, u, a.fill, b.fill)


def test_a_copy_of_it_is_another(job: stencil.Job, u: stencil.Field) -> None:  # noqa: F811
    """Libraries that are loaded together would share their generator, as they do their units."""
    Path("libb.so").write_bytes(Path(link("a", "double g;")).read_bytes())
    text = KERNELS.format("extern double g;", "g = rand()", "g")
    a, b = (stencil.Library(link(f"k{it}", text, f"-l{it}")) for it in "ab")
    job.launch(a.setup, 0.0)
    job.launch(b.setup, 0.0)
    first, second = results(job, u, a.fill, b.fill)
    assert first == second


GRID = """module grid
  real(8), allocatable :: table(:)
contains
  subroutine grid_init(x) bind(C)
    real(8), value :: x
    allocate(table(9))
    table = x
  end subroutine
  real(8) function second() bind(C)
    second = table(2)
  end function
end module
"""


@pytest.mark.parametrize(
    ("init", "call"), [("grid_init(%d)", "dt = x"), ("dt = %d", "grid_init(x)")]
)
def test_each_may_set_it_up(job: stencil.Job, u: stencil.Field, init: str, call: str) -> None:  # noqa: F811
    line = "gfortran", "-shared", "-fPIC", put("grid.f90", GRID), "-o", "libgrid.so"
    subprocess.run(line, check=True)
    top = f"double dt, second(void); void grid_init(double); void stencil_init(void) {{ {init}; }}"
    a, b = (
        stencil.Library(link(f"k{it}", KERNELS.format(top % it, call, "second()"), "-lgrid"))
        for it in (1, 2)
    )
    job.launch(a.setup, 1.0)
    job.launch(b.setup, 2.0)
    assert results(job, u, a.fill, b.fill) == [1, 2]


def of_three(last_call: str) -> list[float]:
    """What the last of three libraries reads, when the first two have set the grid up."""
    line = "gfortran", "-shared", "-fPIC", put("grid.f90", GRID), "-o", "libgrid.so"
    subprocess.run(line, check=True)
    top = "double dt, second(void); void grid_init(double);"
    libraries = [
        stencil.Library(link(name, KERNELS.format(top, call, "dt ? dt : second()"), "-lgrid"))
        for name, call in zip("abc", ["grid_init(x)", "grid_init(x)", last_call], strict=True)
    ]
    with stencil.Job(reference=True) as job:
        field = job.grid((1,), (1,)).field("u")
        for x, library in enumerate(libraries, 1):
            job.launch(library.setup, float(x))
        return results(job, field, libraries[-1].fill)


def test_a_third_that_needs_neither_is_not_refused() -> None:
    assert of_three("dt = x") == [3]


def test_three_may_set_it_up() -> None:
    assert of_three("grid_init(x)") == [3]


def test_a_call_that_sets_it_up_again_logs_once() -> None:
    line = "gfortran", "-shared", "-fPIC", put("grid.f90", GRID), "-o", "libgrid.so"
    subprocess.run(line, check=True)
    top = "#include <stdio.h>\nvoid grid_init(double);"
    call = 'FILE *log = fopen("%s.log", "a"); fputs("header", log); fclose(log); grid_init(x)'
    with stencil.Job(reference=True) as job:
        job.grid((1,), (1,)).field("u")
        for name in "ab":
            text = KERNELS.format(top, call % name, "0")
            job.launch(stencil.Library(link(name, text, "-lgrid")).setup, 1.0)
    assert Path("b.log").read_text() == "header"


def test_each_may_open_its_log(job: stencil.Job, u: stencil.Field) -> None:  # noqa: F811
    opens = "open(newunit=i, file='grid.log', position='append'); if (.not. allocated(table)) "
    source = put("grid.f90", GRID.replace("    allocate(", f"{opens}allocate("))
    subprocess.run(["gfortran", "-shared", "-fPIC", source, "-o", "libgrid.so"], check=True)
    text = KERNELS.format(
        "double second(void); void grid_init(double);", "grid_init(x)", "second()"
    )
    a, b = (stencil.Library(link(name, text, "-lgrid")) for name in "ab")
    job.launch(a.setup, 1.0)
    job.launch(b.setup, 2.0)
    assert results(job, u, a.fill, b.fill) == [1, 2]


@pytest.mark.parametrize("refusal", ["exit(1)", "assert(!g)", "return 1"])
def test_it_may_refuse_a_second_call(job: stencil.Job, u: stencil.Field, refusal: str) -> None:  # noqa: F811
    """Each call first writes a summary."""
    link("common", "double g;")
    top = "#include <assert.h>\n#include <stdio.h>\nextern double g;"
    call = f"""FILE *summary = fopen("%s.txt", "w"); fprintf(summary, "%%g", x); fclose(summary);
  if (g) {refusal};
  g = x"""
    a, b = (
        stencil.Library(link(name, KERNELS.format(top, call % name, "g"), "-lcommon"))
        for name in "ab"
    )
    job.launch(a.setup, 1.0)
    job.launch(b.setup, 2.0)
    assert results(job, u, a.fill, b.fill) == [1, 2]
    assert [Path(f"{name}.txt").read_text() for name in "ab"] == ["1", "2"]


def test_a_call_that_fails_by_itself_fails_the_job() -> None:
    link("common", "double g;")
    text = KERNELS.format("extern double g;", "if (x < 0) return 1; g = x", "g")
    a, b = (stencil.Library(link(name, text, "-lcommon")) for name in "ab")
    with pytest.raises(stencil.JobFailed, match="returned 1"), stencil.Job(reference=True) as job:
        job.grid((1,), (1,)).field("u")
        job.launch(a.setup, 1.0)
        job.launch(b.setup, -1.0)


def test_a_later_kernel_does_not_need_the_calls_files(
    job: stencil.Job,
    u: stencil.Field,  # noqa: F811
) -> None:
    link("common", "double g;")
    top = "#include <stdio.h>\nextern double g;"
    call = """FILE *in = x ? fopen("%s.txt", "r") : NULL;
  if (x) { if (g || !in || fscanf(in, "%%lf", &g) < 1) return 1; }
  if (in) fclose(in)"""
    libraries = []
    for name, value in ("a", "1"), ("b", "2"):
        put(f"{name}.txt", value)
        libraries.append(
            stencil.Library(link(name, KERNELS.format(top, call % name, "g"), "-lcommon"))
        )
        job.launch(libraries[-1].setup, 1.0)
    job.wait()
    subprocess.run("sh", input=b"rm a.txt b.txt", check=True)  # The driver does not see this.
    job.launch(libraries[0].setup, 0.0)
    assert results(job, u, *(it.fill for it in libraries)) == [1, 2]


def test_it_may_throw_at_a_second_call() -> None:
    source = 'double g; extern "C" void set(double x) { if (g) throw 1; g = x; }'
    line = "c++", "-shared", "-fPIC", put("common.cc", source), "-o", "libcommon.so"
    subprocess.run(line, check=True)
    for name in "ab":
        link(name, KERNELS.format("void set(double);", "set(x)", "0"), "-lcommon")
    script = """import stencil
with stencil.Job(reference=True) as job:
    job.grid((1,), (1,)).field("u")
    for name in "ab":
        job.launch(stencil.Library(f"lib{name}.so").setup, 1.0)
"""
    assert subprocess.run([sys.executable, "-c", script], check=False).returncode == 0
