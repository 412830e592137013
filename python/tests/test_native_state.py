"""What C and Fortran libraries keep between tasks and between jobs, against plain NumPy."""

import ctypes
import subprocess

import numpy as np
import pytest

import stencil
from stencil import write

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
    includes = "".join(f"#include <{name}.h>\n" for name in ("stdlib", "fenv", "math", "stencil"))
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
    with refusal, stencil.Job(**venue) as job:
        u = job.grid(START.shape, (1, 1)).field("u", START)
        for _ in job.steps(2):
            job.launch(model.relax, write(u))


@pytest.fixture(scope="module")
def stateful(tmp_path_factory):
    return in_c(
        tmp_path_factory.mktemp("stateful"),
        "static double kept, *cell, scratch[4096]; static __thread double own;",
        set="kept = 9.81",
        use="*x *= kept",
        heap="if (!cell) cell = calloc(1, 8); *x = ++*cell",
        local="*x = ++own",
        late="scratch[task->iteration] = *x; *x += kept; if (task->iteration == 30) kept = 1",
        unseeded="*x = rand()",
    )


@pytest.mark.parametrize("names", ["set use", "heap heap", "local local", "late " * 33, "unseeded"])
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
