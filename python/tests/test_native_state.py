"""What C and Fortran libraries keep between tasks and between jobs, against plain NumPy."""

import ctypes
import os
import signal
import subprocess

import numpy as np
import pytest
from support import Cluster, memory_mib, wait_for

import stencil
from stencil import write

HEADERS = ("stdio", "stdlib", "string", "fenv", "math", "stencil")
START = np.random.default_rng(1).integers(0, 1000, (128, 128)).astype(float)


def in_c(path, top, flags=(), **kernels):
    """Builds kernels that run a statement for each item `x` of a list of four."""
    functions = (
        f"""int {name}(stencil_task *task) {{
  stencil_array u = stencil_write(task, 0, STENCIL_F64, 1);
  for (double *x = u.data; x < (double *)u.data + u.shape[0]; x++) {{ {body}; }}
  return STENCIL_OK;
}}"""
        for name, body in kernels.items()
    )
    includes = "".join(f"#include <{name}.h>\n" for name in HEADERS)
    (path / "k.c").write_text("\n".join([includes, top, *functions]))
    return stencil.build(path / "k.c", flags=flags)


def line(job, partitions=8, initial=1.0):
    return job.grid((4 * partitions,), (partitions,)).field("u", initial)


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    """A model in the usual style of Fortran."""
    folder = tmp_path_factory.mktemp("model")
    (folder / "settings.nml").write_text("&settings offset = 3.0 /\n")
    (folder / "model.f90").write_text(f"""module shared
  real(8) :: work(16, 16), offset, gain
  real(8), allocatable :: more(:, :)
end module
subroutine stencil_init() bind(C)
  use shared
  gain = 1
end subroutine
integer(c_int) function step(task) bind(C)
  use stencil
  use shared
  type(stencil_task) :: task
  real(c_double), pointer :: u(:, :)
  namelist /settings/ offset
  if (.not. allocated(more)) then
    allocate(more(16, 16))
    open(10, file="{folder}/settings.nml", action="read")
    read(10, settings)
  end if
  call stencil_write(task, 1, u)
  work = gain * u + offset
  more = transpose(work)
  u = more
  step = STENCIL_OK
end function
integer(c_int) function relax(task) bind(C)
  use stencil
  type(stencil_task) :: task
  real(c_double), pointer :: u(:, :)
  real(8) :: previous = 0
  call stencil_write(task, 1, u)
  u = u + previous
  previous = u(1, 1)
  relax = STENCIL_OK
end function
""")
    return stencil.build(folder / "model.f90", flags=["-ffree-line-length-none"])


def test_module_arrays_are_scratch_space_and_a_first_call_sets_constants(job, model):
    u = job.grid(START.shape, (8, 8)).field("u", START)
    for _ in job.steps(100):
        job.launch(model.step, write(u))
    np.testing.assert_array_equal(u.fetch(), START + 300)


def test_a_saved_variable_that_carries_state_is_refused(venue, model):
    refusal = pytest.raises(stencil.JobFailed, match=r"`relax`.*earlier tasks.*`u`.*in a field")
    with refusal as refused, stencil.Job(**venue) as job:
        u = job.grid(START.shape, (1, 1)).field("u", START)
        for _ in job.steps(2):
            job.launch(model.relax, write(u))
    refused.match(r"changed `previous`\..*--check")


@pytest.fixture(scope="module")
def stateful(tmp_path_factory):
    return in_c(
        tmp_path_factory.mktemp("stateful"),
        "static double kept, *cell; static __thread double own;",
        set="kept = 9.81",
        use="*x *= kept",
        heap="if (!cell) cell = calloc(1, 8); *x = ++*cell",
        local="*x = ++own",
        unseeded="*x = rand()",
    )


@pytest.mark.parametrize("names", ["set use", "heap heap", "local local", "unseeded"])
@pytest.mark.parametrize("partitions", [1, 5])
def test_state_carried_between_tasks_is_refused(venue, stateful, names, partitions):
    refusal = pytest.raises(stencil.JobFailed, match=f"`{names.split()[-1]}`.*earlier tasks")
    with refusal, stencil.Job(**venue) as job:
        u = line(job, partitions)
        for name in names.split():
            job.launch(getattr(stateful, name), write(u))
            job.end_iteration()


def test_each_task_has_a_generator_of_its_own(job, tmp_path):
    body = "if (x == u.data) srand(task->partition + 1); *x = rand()"
    u, libc, wanted = line(job, 64), ctypes.CDLL(None), []
    job.launch(in_c(tmp_path, "", draw=body).draw, write(u))
    for partition in job.partitions:
        libc.srand(partition + 1)
        wanted += [libc.rand() for _ in range(4)]
    assert u.fetch().tolist() == wanted


def test_a_kernel_sees_the_environment_of_each_launch(job, tmp_path, monkeypatch):
    body = '*x = *x * 10 + (getenv("DIGIT") ? atof(getenv("DIGIT")) : 9)'
    u, append = line(job), in_c(tmp_path, "", append=body).append
    for digit in "23":
        monkeypatch.setenv("DIGIT", digit)
        job.launch(append, write(u))
    monkeypatch.delenv("DIGIT")
    job.launch(append, write(u))
    assert set(u.fetch()) == {1239}


def test_floating_point_modes_end_with_the_task(job, tmp_path):
    def meddle(u):
        ctypes.CDLL("libm.so.6").fesetround(0x800)

    def add(u):
        u += 1e-30

    kernels, u = in_c(tmp_path, "", meddle="fesetround(FE_UPWARD)", add="*x += 1e-30"), line(job)
    for kernel in (kernels.meddle, kernels.add, meddle, add):
        job.launch(kernel, write(u))
    assert set(u.fetch()) == {1}
    assert np.float64(1) + 1e-30 == 1


def test_linked_libraries_are_shipped_as_they_were_when_the_kernels_were_built(venue, tmp_path):
    for gravity in (1.0, 9.81):
        source = (
            f"static volatile double w; double weigh(double m) {{ w = m; return w * {gravity}; }}"
        )
        (tmp_path / "physics.c").write_text(source)
        subprocess.run(
            ["cc", "-shared", "-fPIC", "physics.c", "-o", "libphysics.so"], cwd=tmp_path, check=True
        )
        flags = [f"-L{tmp_path}", "-lphysics"]
        kernels = in_c(tmp_path, "double weigh(double);", flags, fall="*x = weigh(*x)")
        (tmp_path / "libphysics.so").unlink()
        with stencil.Job(**venue) as job:
            u = line(job, 32, START[0])
            job.launch(kernels.fall, write(u))
            np.testing.assert_array_equal(u.fetch(), START[0] * gravity)


def test_each_job_has_fresh_processes_and_no_rollback(cluster, tmp_path):
    kernels, seen = in_c(tmp_path, "int getpid(void);", pid="*x = getpid()"), set()
    for _ in range(5):
        with stencil.Job(cluster=cluster.folder) as job:
            u = line(job, 12)
            job.launch(kernels.pid, write(u))
            pids = set(u.fetch())
        assert len(pids) == 3
        assert not pids & seen
        assert not cluster.events(job.name, "resumed")
        seen |= pids


@pytest.fixture(scope="module")
def configurable(tmp_path_factory):
    """Kernels that set module constants, as the first routine of most Fortran models does."""
    bodies = {
        "setup": "allocate(gain(stencil_integer(task, 1))); gain = stencil_real(task, 2)",
        "double_gain": "gain = 2 * gain",
        "set_offset": "offset = stencil_real(task, 1)",
        "set_rank": "offset = task%partition",
        "step": "call stencil_write(task, 1, u); u = u + gain + offset",
    }
    functions = (
        f"""integer(c_int) function {name}(task) bind(C)
  use stencil
  use constants
  type(stencil_task) :: task
  real(c_double), pointer :: u(:)
  {body}
  {name} = STENCIL_OK
end function
"""
        for name, body in bodies.items()
    )
    path = tmp_path_factory.mktemp("configurable") / "model.f90"
    module = "module constants\nreal(8), allocatable :: gain(:)\nreal(8) :: offset\nend module\n"
    path.write_text(module + "".join(functions))
    return stencil.build(path)


def test_launches_with_numbers_alone_set_constants_in_every_copy(job, configurable):
    u, wanted, gain = line(job, 24), 1, 3
    job.launch(configurable.setup, 4, u.max() + 2)
    for step in job.steps(12):
        job.launch(configurable.set_offset, step)
        if step == 5:
            job.launch(configurable.double_gain)
            gain *= 2
        job.launch(configurable.step, write(u))
        wanted += gain + step
    assert set(u.fetch()) == {wanted}


def test_a_set_up_call_may_come_before_an_automatic_grid_or_after(job, tmp_path):
    setter = "int set(stencil_task *task) { gain += stencil_real(task, 0); return STENCIL_OK; }"
    kernels = in_c(tmp_path, f"static double gain; {setter}", scale="*x *= gain")
    job.launch(kernels.set, 2.0)
    u = job.grid((64,), "auto").field("u", 1.0)
    job.launch(kernels.set, 3)
    job.launch(kernels.scale, write(u))
    assert set(u.fetch()) == {5}


def test_a_set_up_call_that_sets_only_thread_local_variables_is_made_once(job, tmp_path):
    setter = "int set(stencil_task *task) { gain += stencil_real(task, 0); return STENCIL_OK; }"
    kernels = in_c(tmp_path, f"static __thread double gain; {setter}", scale="*x *= gain")
    u = line(job, 64)
    job.launch(kernels.set, 2.0)
    job.launch(kernels.scale, write(u))
    assert set(u.fetch()) == {2}


@pytest.mark.parametrize("more", ["", "void *reads = getline;"], ids=["given back", "leaked"])
def test_audits_of_many_kernels_with_a_table_still_find_what_one_leaves(tmp_path, more):
    init = "void stencil_init(void) { table = memset(malloc(24 << 20), 1, 24 << 20); }"
    stages = {f"stage{number}": f"*x += table[{number}]" for number in range(4 if more else 20)}
    top = f"static char *table; static double kept; {init} {more}"
    kernels = in_c(tmp_path, top, set="kept = 9.81", use="*x *= kept", **stages)
    with Cluster(tmp_path / "c", machines=1, cores=1) as cluster:
        job = stencil.Job(cluster=cluster.folder)
        u = line(job)
        for name in stages:
            job.launch(getattr(kernels, name), write(u))
        assert set(u.fetch()) == {1 + len(stages)}
        assert more or memory_mib(*cluster.pids("worker")) < 400
        with pytest.raises(stencil.JobFailed, match="earlier tasks"), job:
            job.launch(kernels.set, write(u))
            job.launch(kernels.use, write(u))


def test_an_audit_does_not_inherit_what_the_last_one_left_in_an_allocated_table(tmp_path):
    top = "static double *table; void stencil_init(void) { table = malloc(1 << 20); }"
    kernels = in_c(tmp_path, top, add="*x += 1", set="table[999] = 9.81", use="*x *= table[999]")
    with Cluster(tmp_path / "c", machines=1, cores=1) as cluster:
        job = stencil.Job(cluster=cluster.folder)
        u = line(job)
        with pytest.raises(stencil.JobFailed, match="earlier tasks"), job:
            for kernel in kernels.add, kernels.set, kernels.use:
                job.launch(kernel, write(u))


OWN_NEW = "void *operator new(size_t bytes) { return malloc(bytes); }"
GROWS = """std::ostringstream text(std::string(40000, 'a'), std::ios::ate);
  text << std::string(90000, 'b');
  done = text.str().size() == 130000;"""
TRIES = "try { block = new char[1ul << 60]; } catch (std::bad_alloc &) { done = 1; }"


@pytest.mark.parametrize(("top", "body"), [(OWN_NEW, GROWS), ("", TRIES)], ids=["own", "throws"])
def test_audits_leave_operator_new_as_it_is(job, tmp_path, top, body):
    (tmp_path / "k.cpp").write_text(f"""#include <cstdlib>
#include <sstream>
#include <stencil.h>
char *block;
int done;
{top}
extern "C" int add(stencil_task *task) {{
  {body}
  *(double *)stencil_write(task, 0, STENCIL_F64, 1).data += done;
  return STENCIL_OK;
}}""")
    u = line(job, 64)
    job.launch(stencil.build(tmp_path / "k.cpp", flags=["-std=c++20"]).add, write(u))
    assert set(u.fetch()[::4]) == {2}


def test_set_up_calls_are_repeated_after_a_rollback_beyond_them(own_cluster, configurable):
    with stencil.Job(cluster=own_cluster.folder, checkpoint_every=0.2) as job:
        u = line(job)
        job.launch(configurable.setup, 4, 3.0)

        def step_until_saved():
            job.launch(configurable.step, write(u))
            job.end_iteration()
            return own_cluster.job(job.name).get("checkpoint")

        wait_for(step_until_saved)
        for pid in own_cluster.pids("worker"):
            os.kill(pid, signal.SIGKILL)
        step_until_saved()
        assert set(u.fetch()) == {1 + 3 * job.iteration}


@pytest.mark.parametrize("refusal", ["earlier tasks", "cannot repeat it"])
def test_a_set_up_call_that_cannot_be_repeated_is_refused(venue, configurable, refusal):
    with pytest.raises(stencil.JobFailed, match=refusal), stencil.Job(**venue) as job:
        u = line(job, 24)
        job.launch(configurable.setup, 4, 1.0)
        if refusal == "earlier tasks":
            job.launch(configurable.set_rank)
        else:
            job.launch(configurable.set_offset, 1.0, over=job.subset([0]))
        job.launch(configurable.step, write(u))


@pytest.mark.parametrize(
    ("init", "body"),
    [("cell = calloc(1, 8)", "*x = ++*cell"), ('fd = open("/dev/urandom", 0)', "read(fd, x, 1)")],
)
def test_state_behind_what_stencil_init_made_is_refused(venue, tmp_path, init, body):
    top = "#include <fcntl.h>\n#include <unistd.h>\nstatic double *cell; static int fd;"
    kernels = in_c(tmp_path, f"{top} void stencil_init(void) {{ {init}; }}", use=body)
    with pytest.raises(stencil.JobFailed, match="earlier tasks"), stencil.Job(**venue) as job:
        job.launch(kernels.use, write(line(job, 24)))


def test_tasks_find_the_process_as_stencil_init_left_it(job, tmp_path):
    init = 'gain = 2; setenv("STEP", "1e-30", 1); fesetround(FE_UPWARD);'
    top = f"static __thread double gain; void stencil_init(void) {{ {init} }}"
    kernels, u = in_c(tmp_path, top, grow='*x = *x * gain + atof(getenv("STEP"))'), line(job, 64)
    wanted = 1.0
    for _ in job.steps(20):
        job.launch(kernels.grow, write(u))
        wanted = np.nextafter(2 * wanted, np.inf)
    assert set(u.fetch()) == {wanted}


def test_relative_paths_start_in_the_working_directory_of_each_launch(job, tmp_path, monkeypatch):
    body = """double digit = 9; FILE *file = fopen("digit", "r");
        if (file) { fscanf(file, "%lf", &digit); fclose(file); }
        *x = *x * 10 + digit"""
    u, append = line(job), in_c(tmp_path, "", append=body).append
    for digit in "23":
        (tmp_path / digit).mkdir()
        (tmp_path / digit / "digit").write_text(digit)
        monkeypatch.chdir(tmp_path / digit)
        job.launch(append, write(u))
    assert set(u.fetch()) == {123}


LOOKS_FOR_A_FILE = {
    "c": """#include <stdio.h>
#include "stencil.h"
int look(stencil_task *task) {
  FILE *file = fopen("rates.nml", "r");
  if (file) fclose(file);
  return STENCIL_OK;
}""",
    "f90": """integer(c_int) function look(task) bind(C)
  use stencil
  type(stencil_task) :: task
  logical :: is_there
  inquire(file="rates.nml", exist=is_there)
  look = STENCIL_OK
end function""",
}


@pytest.mark.parametrize("language", LOOKS_FOR_A_FILE)
def test_a_relative_path_fails_where_the_folder_is_missing(
    cluster, tmp_path, monkeypatch, language
):
    (source := tmp_path / f"look.{language}").write_text(LOOKS_FOR_A_FILE[language])
    monkeypatch.setenv("STENCIL_SUBMITTED_FROM", "/only/on/the/login/node")
    refusal = pytest.raises(stencil.JobFailed, match=r"`rates\.nml`.*lacks.*/only/on/the/login")
    with refusal, stencil.Job(cluster=cluster.folder) as job:
        job.launch(stencil.build(source).look, line(job))


def test_tasks_that_split_strings_at_once_do_not_disturb_each_other(job, tmp_path):
    body = """char text[8000] = ""; for (int i = 0; i < 7998; i++) text[i] = "1,"[i % 2];
        for (char *t = strtok(text, ","); t; t = strtok(NULL, ",")) *x += atof(t)"""
    u, count = line(job, 24), in_c(tmp_path, "", count=body).count
    for _ in job.steps(10):
        job.launch(count, write(u))
    assert set(u.fetch()) == {1 + 10 * 3999}


def test_an_audited_task_prints_and_logs_once(tmp_path, capfd):
    body = f"""work = *x; puts("line"); fprintf(stderr, "line %d\\n", 1);
        FILE *log = fopen("{tmp_path}/log", "a"); fputs("line", log); fclose(log)"""
    with stencil.Job(reference=True) as job:
        kernels = in_c(tmp_path, "static volatile double work;", speak=body)
        job.launch(kernels.speak, write(line(job, 3)))
    said = [*capfd.readouterr(), (tmp_path / "log").read_text()]
    assert [text.count("line") for text in said] == [12] * 3


def test_an_audited_task_in_fortran_writes_its_files_once(tmp_path, monkeypatch):
    (tmp_path / "k.f90").write_text("""integer(c_int) function report(task) bind(C)
  use stencil
  type(stencil_task) :: task
  real(c_double), pointer :: u(:)
  call stencil_write(task, 1, u)
  open(10, file="log", position="append")
  write(10, *) task%partition
  close(10)
  open(10, file="tile" // achar(48 + task%partition), status="new")
  write(10, *) u
  close(10)
  report = STENCIL_OK
end function
""")
    monkeypatch.chdir(tmp_path)
    with stencil.Job(reference=True) as job:
        job.launch(stencil.build("k.f90").report, write(line(job, 3)))
    assert sorted(np.loadtxt("log")) == [0, 1, 2]
    assert np.loadtxt("tile2").tolist() == [1] * 4


def test_state_carried_by_a_kernel_that_is_slow_is_refused(cluster, tmp_path):
    top = "#include <unistd.h>\nstatic double *n; void stencil_init(void) { n = calloc(1, 8); }"
    kernels = in_c(tmp_path, top, slow="usleep(100000); *x = ++*n")
    refusal = pytest.raises(stencil.JobFailed, match="earlier tasks")
    with refusal, stencil.Job(cluster=cluster.folder) as job:
        u = line(job, 1)
        for _ in job.steps(3):
            job.launch(kernels.slow, write(u))
