"""A breach of the contract in one late task fails the job: no check of these is a sample."""

import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from support import Cluster

import stencil

Venue = dict[str, Any]
LATE = 37
INPUTS = f"""
#include <stdio.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <unistd.h>
#include "stencil.h"
static double *kept;
int step(stencil_task *task) {{
  kept = stencil_write(task, 0, STENCIL_F64, 1).data;
  *kept += 1;
  return STENCIL_OK;
}}
int look(stencil_task *task) {{
  void *u = stencil_read(task, 0, STENCIL_F64, 1).data;
  if (task->iteration != {LATE}) return STENCIL_OK;
  FILE *zeros = fopen("/dev/zero", "r");
  BREACH;
  fclose(zeros), close(-1);
  return STENCIL_OK;
}}
"""
INSTALLED = ["-Wl,--no-as-needed", "-l:libresolv.so.2"]


@pytest.fixture(scope="module")
def one_core(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    with Cluster(tmp_path_factory.mktemp("one") / "cluster", machines=1, cores=1) as cluster:
        yield cluster.folder


@pytest.mark.parametrize(
    ("breach", "flags"),
    [
        ("*kept += 1000", []),
        ("read(fileno(zeros), u, 8)", []),
        ("read(fileno(zeros), u, 8)", INSTALLED),
        ("fread(u, 8, 2048, zeros)", []),
        ("getrandom(u, 8, 0)", []),
        ("syscall(SYS_read, fileno(zeros), u, 8)", []),
    ],
)
def test_a_change_to_an_input(
    one_core: Path, tmp_path: Path, breach: str, flags: list[str]
) -> None:
    (tmp_path / "k.c").write_text(INPUTS.replace("BREACH", breach))
    kernels = stencil.build(tmp_path / "k.c", flags=["-w", *flags])
    refusal = pytest.raises(stencil.JobFailed, match=f"`look`.*iteration {LATE}.*read-only")
    with refusal, stencil.Job(cluster=one_core) as job:
        u = job.grid((2048,), tiles=(1,)).field("u")
        for _ in job.steps(LATE + 3):
            job.launch(kernels.step, stencil.write(u))
            job.launch(kernels.look, u)


STATE = f"""
#include <math.h>
#include <stdlib.h>
#include <vector>
#include "stencil.h"
static double count, wide[100000], *cell;
static thread_local double own;
static std::vector<double> items(50000);
extern "C" int leave(stencil_task *task) {{
  double *u = (double *)stencil_write(task, 0, STENCIL_F64, 1).data;
  long step = task->iteration;
  LEAVE;
  return STENCIL_OK;
}}
extern "C" int use(stencil_task *task) {{
  double *u = (double *)stencil_write(task, 0, STENCIL_F64, 1).data;
  if (task->iteration == {LATE}) *u += count + wide[70000] + own + items[30000] + !!cell;
  return STENCIL_OK;
}}
"""


def run_with_state(venue: Venue, folder: Path, leave: str) -> float:
    (folder / "k.cpp").write_text(STATE.replace("LEAVE", leave))
    kernels = stencil.build(folder / "k.cpp", flags=["-w"])
    with stencil.Job(**venue) as job:
        u = job.grid((1,), tiles=(1,)).field("u")
        for _ in job.steps(LATE + 3):
            job.launch(kernels.leave, stencil.write(u))
            job.launch(kernels.use, stencil.write(u))
        return float(u.fetch()[0])


@pytest.mark.parametrize("call", ['fopen("/dev/null", "r")', "tmpfile()", "dup(0)"])
def test_a_twin_repeats_nothing_that_leaks(tmp_path: Path, call: str) -> None:
    first_call = f"static int ready; if (!ready) ready = 1, {call};"
    (tmp_path / "k.c").write_text(f"""#include <stdio.h>
#include <unistd.h>
#include "stencil.h"
int step(stencil_task *task) {{ {first_call} return STENCIL_OK; }}""")
    step = stencil.build(tmp_path / "k.c", flags=["-w"]).step
    with stencil.Job(reference=True) as job:
        u, counts = job.grid((1,), tiles=(1,)).field("u"), []
        for _ in job.steps(200):
            job.launch(step, u)
            job.wait()
            counts.append(len([*Path("/proc/self/fd").iterdir()]))
    assert counts[-1] < counts[0] + 50


@pytest.fixture(params=["reference", "worker"])
def serial(request: pytest.FixtureRequest, one_core: Path) -> Venue:
    return {"reference": True} if request.param == "reference" else {"cluster": one_core}


@pytest.mark.parametrize(
    "leave",
    [
        "count++",
        "own++",
        "wide[70000] = step == 37",
        "if (step == 35) items[30000] = 1",
        "if (step == 35) cell = new double",
        "static double *first = new double(step); if (step == 37) *u += *first",
    ],
)
def test_state_that_matters_in_one_step(serial: Venue, tmp_path: Path, leave: str) -> None:
    with pytest.raises(stencil.JobFailed, match=f"iteration {LATE}.*earlier tasks"):
        run_with_state(serial, tmp_path, leave)


@pytest.mark.parametrize(
    "leave",
    [
        "static std::vector<double> work(9000); work[step] = 1; *u += work[step]",
        "static std::vector<double> work; work = std::vector(999 * step + 1, 1.); *u += work[0]",
        "static double *work; if (!work) work = (double *)malloc(1 << 20); *u += *work = 1",
        "static double sum; while (sum < 3e5) sum += fabs(sin(sum)) + 0.1; *u += sum > 0",
    ],
    ids=["destructor", "replaced", "allocated", "slow first call"],
)
def test_scratch_and_constants_pass(serial: Venue, tmp_path: Path, leave: str) -> None:
    assert run_with_state(serial, tmp_path, leave) == LATE + 3


KEEPS_AN_INPUT = f"""
#include "stencil.h"
static double *kept;
int look(stencil_task *task) {{
  kept = stencil_read(task, 0, STENCIL_F64, 1).data;
  return STENCIL_OK;
}}
int step(stencil_task *task) {{
  if (task->iteration == {LATE}) *kept += 1000;
  return STENCIL_OK;
}}
"""


@pytest.mark.parametrize("reads_it", [True, False])
@pytest.mark.parametrize("flags", [[], INSTALLED], ids=["alone", "installed"])
def test_a_write_through_a_kept_pointer_to_an_input(
    one_core: Path, tmp_path: Path, flags: list[str], reads_it: bool
) -> None:
    (tmp_path / "k.c").write_text(KEEPS_AN_INPUT)
    kernels = stencil.build(tmp_path / "k.c", flags=flags)
    with pytest.raises(stencil.JobFailed, match="`step`"), stencil.Job(cluster=one_core) as job:
        grid = job.grid((2048,), tiles=(1,))
        u, v = grid.field("u"), grid.field("v")
        for _ in job.steps(LATE + 3):
            job.launch(kernels.look, u)
            job.launch(kernels.step, u if reads_it else v)


FILLS_AN_INPUT = f"""
#include <sys/stat.h>
#include <unistd.h>
#include "stencil.h"
static double *kept;
int step(stencil_task *task) {{
  *(kept = stencil_write(task, 0, STENCIL_F64, 1).data) += 1;
  return STENCIL_OK;
}}
int look(stencil_task *task) {{
  double *u = stencil_read(task, 0, STENCIL_F64, 1).data;
  if (task->iteration == {LATE}) {{ (void)!CALL; (void)!access("/nonesuch", 0); }}
  return STENCIL_OK;
}}
"""


@pytest.mark.parametrize(
    "call", ["getcwd((void *)u, 4000)", 'stat("/", (void *)u)', 'stat("/", (void *)kept)']
)
def test_a_system_call_on_an_input_that_could_be_sealed(
    one_core: Path, tmp_path: Path, call: str
) -> None:
    (tmp_path / "k.c").write_text(FILLS_AN_INPUT.replace("CALL", call))
    kernels = stencil.build(tmp_path / "k.c", flags=INSTALLED)
    with pytest.raises(stencil.JobFailed, match="read-only"), stencil.Job(cluster=one_core) as job:
        u = job.grid((1 << 18,), tiles=(1,)).field("u")
        for _ in job.steps(LATE + 3):
            job.launch(kernels.step, stencil.write(u))
            job.launch(kernels.look, u)


@pytest.mark.parametrize("step", [0, LATE])
@pytest.mark.parametrize("call", ["read(fileno(file), u, 8)", "fread(u, 8, 2048, file)"])
def test_an_installed_library_s_read_into_an_input(
    one_core: Path, tmp_path: Path, call: str, step: int
) -> None:
    load = f"""#include <stdio.h>
#include <unistd.h>
void load(void *u) {{ FILE *file = fopen("/dev/zero", "r"); {call}; fclose(file), close(-1); }}"""
    (tmp_path / "blas.c").write_text(load)
    subprocess.run(["cc", "-shared", "-fPIC", "blas.c", "-olibzblas.so"], cwd=tmp_path, check=True)
    source = INPUTS.replace(f"!= {LATE}", f"!= {step}")
    source = source.replace("BREACH", "void load(void *); load(u)")
    (tmp_path / "k.c").write_text(source)
    flags = f"-L{tmp_path}", f"-Wl,-rpath,{tmp_path}", "-lzblas"
    look = stencil.build(tmp_path / "k.c", flags=flags).look
    with pytest.raises(stencil.JobFailed, match="read-only"), stencil.Job(cluster=one_core) as job:
        u = job.grid((2048,), tiles=(1,)).field("u", 1.0)
        for _ in job.steps(LATE + 3):
            job.launch(look, u)
