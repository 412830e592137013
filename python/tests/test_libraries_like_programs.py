"""Libraries of kernels are compiled, linked and seeded as the same code is in a plain program."""

import shutil
import struct
import subprocess
from pathlib import Path

import pytest
from support import Cluster, run, start

import stencil
from stencil.library import NativeKernel

KERNELS = """#include <stdlib.h>
#include "stencil.h"
{}
int setup(stencil_task *task) {{ double x = stencil_real(task, 0); {}; return STENCIL_OK; }}
int fill(stencil_task *task) {{
  *(double *)stencil_write(task, 0, STENCIL_F64, 1).data = {};
  return STENCIL_OK;
}}"""
SPLIT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="Common library is split")


@pytest.fixture(autouse=True)
def folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def put(name: str, text: str) -> str:
    Path(name).parent.mkdir(exist_ok=True)
    Path(name).write_text(text)
    return name


def link(name: str, text: str, *others: str) -> str:
    flags = "-shared", "-fPIC", "-fno-builtin", f"-I{stencil.include_folder()}", "-L."
    line = "cc", *flags, put(f"{name}.c", text), f"-Wl,-rpath,{Path.cwd()}", *others
    subprocess.run([*line, "-o", f"lib{name}.so"], check=True)
    return f"lib{name}.so"


def results(job: stencil.Job, u: stencil.Field, *kernels: NativeKernel) -> list[float]:
    found = []
    for kernel in kernels:
        job.launch(kernel, stencil.write(u))
        found += set(u.fetch())
    return found


@pytest.fixture
def u(job: stencil.Job) -> stencil.Field:
    return job.grid((4,), (4,)).field("u")


@SPLIT
def test_set_up_calls_reach_a_common_library(job: stencil.Job, u: stencil.Field) -> None:
    link("common", "double g = 1;")
    a, b = (
        stencil.Library(link(name, KERNELS.format("extern double g;", change, "g"), "-lcommon"))
        for name, change in [("a", "g += x"), ("b", "g *= x")]
    )
    job.launch(a.setup, 2.0)
    assert results(job, u, b.fill) == [3]
    job.launch(b.setup, 5.0)
    job.launch(a.setup, 1.0)
    assert results(job, u, a.fill, b.fill) == [16, 16]


@SPLIT
def test_a_library_of_kernels_links_to_another(job: stencil.Job, u: stencil.Field) -> None:
    a = stencil.Library(link("a", KERNELS.format("double g = 1;", "g += x", "g")))
    b = stencil.Library(link("b", KERNELS.format("extern double g;", "g *= x", "g"), "-la"))
    job.launch(a.setup, 2.0)
    job.launch(b.setup, 5.0)
    assert results(job, u, a.fill, b.fill) == [15, 15]


def test_equal_files_have_their_own_constants(job: stencil.Job, u: stencil.Field) -> None:
    air = link("air", KERNELS.format("double density;", "density = x", "density"))
    sea = shutil.copy(air, "libsea.so")
    job.launch(stencil.Library(air).setup, 1.2)
    job.launch(stencil.Library(sea).setup, 1025.0)
    assert results(job, u, stencil.Library(air).fill, stencil.Library(sea).fill) == [1.2, 1025]


def test_a_linked_library_keeps_its_symbols(job: stencil.Job, u: stencil.Field) -> None:
    link(
        "physics",
        """double daylight = 12;
double gamma(double t) { return 0.5; }
long random(void) { return 100; }
double all(void) { return daylight + gamma(300); }""",
    )
    source = put("k.c", KERNELS.format("double all(void);", "", "all() + random()"))
    kernels = stencil.build(source, flags=[f"-L{Path.cwd()}", "-lphysics", "-Dfill=sync"])
    assert results(job, u, kernels.sync) == [112.5]


@pytest.mark.parametrize(
    "draws",
    [
        "seed48((unsigned short[]){1, 2, 3}); g = drand48(); g += mrand48()",
        "lcong48((unsigned short[]){1, 2, 3, 4, 5, 6, 7}); g = lrand48()",
        "static int t[16]; srand(3); char *old = initstate(7, (char *)t, 64); g = random();"
        "srandom(9); g += random(); setstate(old); g += random()",
    ],
    ids=["seed48", "lcong48", "initstate"],
)
def test_every_way_to_seed(job: stencil.Job, u: stencil.Field, draws: str) -> None:
    main = f'#include <stdio.h>\ndouble g; int main() {{ {draws}; printf("%.17g", g); }}'
    library = stencil.Library(link("k", KERNELS.format(main, draws, "g")))
    subprocess.run(["cc", f"-I{stencil.include_folder()}", "k.c"], check=True)
    expected = float(subprocess.check_output("./a.out"))
    job.launch(library.setup, 0.0)
    assert results(job, u, library.fill) == [expected]


def test_headers_are_found_as_the_compiler_does(job: stencil.Job, u: stencil.Field) -> None:
    for place, digit in ("src", 1), ("site", 2):
        for name in "ABC":
            put(f"{place}/{name}.h", f"#define {name} {digit}\n")
    put("src/D.h", "#define D 1\n")
    put("experiment/config.h", '#include "B.h"\n')
    includes = '#include <A.h>\n#include "config.h"\n#include "C.h"\n#include <D.h>'
    source = put("src/k.c", KERNELS.format(includes, "", "A * 1000 + B * 100 + C * 10 + D"))
    kernels = stencil.build(source, flags=[f"-I{Path.cwd()}/{it}" for it in ("experiment", "site")])
    assert results(job, u, kernels.fill) == [2211]
    assert len([*Path("src").iterdir()]) == 5, "the build leaves nothing beside its source"


READER = """integer(c_int) function fill(task) bind(C)
  use stencil
  type(stencil_task) :: task
  real(8), pointer :: u(:)
  character(4) :: text
  call stencil_write(task, 1, u)
  open(10, file="depth", form="unformatted", action="read")
  read(10) u(1)
  close(10)
  write(text, '(f4.1)') -0.0
  fill = merge(STENCIL_OK, 0, text == " 0.0")
end function
"""


def test_flags_for_fortrans_files_take_effect(job: stencil.Job, u: stencil.Field) -> None:
    Path("depth").write_bytes(struct.pack(">qdq", 8, 4000, 8))
    flags = "-fconvert=big-endian", "-frecord-marker=8", "-fno-sign-zero"
    assert results(job, u, stencil.build(put("k.f90", READER), flags=flags).fill) == [4000]


@pytest.mark.parametrize(("name", "size"), [("mpiom", 1), ("large", 33 << 20)])
def test_each_copy_has_its_own_model(
    job: stencil.Job, u: stencil.Field, name: str, size: int
) -> None:
    link(name, f"const char table[{size}] = {{1}}; double dt = 1;")
    source = KERNELS.format("extern double dt;", "dt *= x", "dt")
    library = stencil.Library(link("k", source, f"-l{name}"))
    job.launch(library.setup, 3600.0)
    assert results(job, u, library.fill) == [3600]


@pytest.mark.parametrize("function", ["lgamma", "lgammaf", "lgammal", "gamma"])
def test_each_copy_has_its_own_signgam(job: stencil.Job, function: str) -> None:
    sign = f"""#include <math.h>
#include <unistd.h>
double sign(double x) {{ {function}(x); usleep(5000); return signgam; }}"""
    source = KERNELS.format(sign, "", "sign(task->partition % 3 ? 0.5 : -0.5)")
    u = job.grid((48,), (48,)).field("u")
    job.launch(stencil.Library(link("k", source, "-lm")).fill, stencil.write(u))
    assert [*u.fetch()] == [-1, 1, 1] * 16


@pytest.mark.parametrize("here", [["-I."], ["-I", "."]])
def test_a_relative_folder_of_headers(job: stencil.Job, u: stencil.Field, here: list[str]) -> None:
    put("config.h", "#define A 7\n")
    put("site/config.h", "#define A 1\n")
    source = put("k.c", KERNELS.format("#include <config.h>", "", "A"))
    kernels = stencil.build(source, flags=[*here, f"-I{Path.cwd()}/site"])
    assert results(job, u, kernels.fill) == [7]


def test_a_forced_header_comes_before_the_system_s(job: stencil.Job, u: stencil.Field) -> None:
    put("error.h", "#define A 7\n")
    kernels = stencil.build(put("k.c", KERNELS.format("", "", "A")), flags=["-include", "error.h"])
    assert results(job, u, kernels.fill) == [7]
    assert str(Path.cwd()).encode() not in kernels.fill.code


def test_the_c_library_s_own_variables_stay_one(job: stencil.Job, u: stencil.Field) -> None:
    library = stencil.Library(link("k", KERNELS.format("char **environ;", "", "!!environ")))
    assert results(job, u, library.fill) == [1]


RERUN = """import os, sys, stencil
with stencil.Job() as job:
    a, b = stencil.Library("liba.so"), stencil.Library("libb.so")
    u = job.grid((4,), (4,)).field("u")
    job.launch(a.setup, 7.0)
    job.launch(b.fill, stencil.write(u))
    print(u.fetch()[0], flush=True)
    job.wait()
    if sys.argv[1] != "again":
        os.kill(os.getpid(), 9)
"""


@SPLIT
def test_a_rerun_shares_a_common_library(cluster: Cluster) -> None:
    link("common", "double g = 1;")
    for name in "ab":
        link(name, KERNELS.format("extern double g;", "g = x", "g"), "-lcommon")
    words = "run", "--cluster", cluster.folder, "--name", "common", put("job.py", RERUN)
    first = start(*words, "--", "first").communicate()[0].split()
    assert [first, run(*words, "--", "again")[0].split()] == [["7.0"], ["7.0"]]
