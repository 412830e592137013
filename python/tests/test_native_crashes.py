"""What a user is told when a C or Fortran kernel crashes or stops, and the cache of `build`."""

import locale
import os
import resource
import shutil

import pytest
from support import run

import stencil
from stencil import write
from stencil._libraries import compiling

PHYSICS = """module physics
contains
  subroutine advect(u, mistake)
    real(8) :: u(:)
    real(8), pointer, volatile :: nowhere
    integer(8) :: mistake
    nullify(nowhere)
    if (mistake == 1) u(1) = nowhere ! crashes
    if (mistake == 2) stop "the depth is negative" ! stops
    if (mistake == 3) error stop 7 ! error stops
    if (mistake == 4) u(size(u) + mistake) = 0 ! overruns
    if (mistake == 5) open(10, file="/no/such/file", status="old") ! opens
    if (mistake == 7) open(10, file="/dev/null")
    if (mistake == 7) read(10, *) u(1) ! reads
    if (mistake == 6) print *, "too salty"
    if (mistake == 6) stop ! stops silently
  end subroutine
end module
"""
WRAPPERS = """integer(c_int) function step(task) bind(C)
  use stencil
  use physics
  type(stencil_task) :: task
  real(c_double), pointer :: u(:)
  call stencil_write(task, 1, u)
  if (u(1) == 1) call advect(u, stencil_integer(task, 2)) ! calls
  step = STENCIL_OK
end function
"""
IN_C = """#include <assert.h>
#include <stdlib.h>
#include "stencil.h"
static int *table;
static int deeper(volatile char *up) {
  volatile char here[4096];
  here[0] = *up;
  return deeper(here) + here[0];
}
static inline void check(int64_t partition) {
  assert(partition != 1); // asserts
}
int asserts(stencil_task *task) {
  check(task->partition); // checks
  return stencil_write(task, 0, STENCIL_F64, 1).data ? STENCIL_OK : 0;
}
int overflows(stencil_task *task) {
  return task->partition == 1 ? deeper("") : STENCIL_OK;
}
int all_crash(stencil_task *task) {
  *(volatile int *)table = 1; // crashes everywhere
  return STENCIL_OK;
}
int allocates(stencil_task *task) {
  if (!table) table = calloc(1, sizeof *table);
  return STENCIL_OK;
}
"""


def line_of(name, source, comment):
    (number,) = (at for at, it in enumerate(source.splitlines(), 1) if it.endswith(f" {comment}"))
    return f"{name}:{number}"


def sources(folder):
    files = {"physics.f90": PHYSICS, "wrappers.f90": WRAPPERS, "more.c": IN_C}
    for name, text in files.items():
        (folder / name).write_text(text)
    return [str(folder / name) for name in files]


@pytest.fixture(params=["reference", "cluster"])
def crash(request, tmp_path):
    """Runs launches that end their process, and returns the errors of `stencil run`."""

    def errors_of(*launches, partitions=3):
        (tmp_path / "crash.py").write_text(f"""import stencil
from stencil import write
kernels = stencil.build(*{sources(tmp_path)})
with stencil.Job() as job:
    u = job.grid(({partitions},), ({partitions},)).field("u", [*map(float, range({partitions}))])
    {"; ".join(f"job.launch(kernels.{each})" for each in launches)}
""")
        size = ["--machines=3", "--cores=2"] if request.param == "cluster" else ["--reference"]
        return run("run", tmp_path / "crash.py", *size, code=1)[1]

    return errors_of


def test_a_segmentation_fault_in_fortran_has_a_backtrace(crash):
    errors = crash("step, write(u), 1")
    assert "kernel `step` in partition 1 at iteration 0 crashed" in errors
    inner = line_of("physics.f90", PHYSICS, "! crashes")
    outer = line_of("wrappers.f90", WRAPPERS, "! calls")
    frames = f"\n  in `advect` of module `physics` at {inner}\n  in `step` at {outer}\n"
    assert errors.endswith(f"segmentation fault{frames}")
    assert "another kernel" not in errors


def test_a_failed_assertion_names_the_inlined_function_and_its_caller(crash):
    errors = crash("asserts, write(u)")
    inner, outer = (line_of("more.c", IN_C, it) for it in ("// asserts", "// checks"))
    assert f"  in `check` at {inner}\n" in errors and errors.endswith(f"`asserts` at {outer}\n")


def test_a_stack_overflow_has_a_backtrace(crash):
    assert "segmentation fault\n  in `deeper` at more.c:" in crash("overflows, write(u)")


DEEP = """#include <stencil.h>
int deep(stencil_task *task) {
  volatile char work[80 << 20];
  work[0] = 1;
  return stencil_write(task, 0, STENCIL_F64, 1).data && work[0] ? STENCIL_OK : 0;
}
"""


@pytest.mark.parametrize("limit_mib", [8, 128, None])
def test_a_kernel_on_a_cluster_has_the_stack_that_the_limit_gives(tmp_path, limit_mib):
    (tmp_path / "deep.c").write_text(DEEP)
    (tmp_path / "deep.py").write_text(f"""import stencil
with stencil.Job() as job:
    u = job.grid((1,), (1,)).field("u")
    job.launch(stencil.build({str(tmp_path / "deep.c")!r}).deep, stencil.write(u))
""")
    before = resource.getrlimit(resource.RLIMIT_STACK)
    if before[1] != resource.RLIM_INFINITY:
        pytest.skip("the stack has a hard limit")
    resource.setrlimit(resource.RLIMIT_STACK, (limit_mib << 20 if limit_mib else -1, before[1]))
    try:
        code = int(limit_mib == 8)
        errors = run("run", tmp_path / "deep.py", "--machines=1", "--cores=1", code=code)[1]
    finally:
        resource.setrlimit(resource.RLIMIT_STACK, before)
    assert ("stack overflow. Raise `ulimit -s`" in errors) == (limit_mib == 8)


def test_tasks_that_crash_at_once_give_one_report(crash):
    errors = crash("all_crash, write(u)", partitions=6)
    assert errors.endswith(f"{line_of('more.c', IN_C, '// crashes everywhere')}\n")
    assert errors.rpartition("error: ")[2].count("in `all_crash`") == 1


def test_other_kernels_are_blamed_only_if_a_fresh_copy_crashes(crash):
    errors = crash("allocates, write(u)", "all_crash, write(u)", partitions=1)
    assert "in `all_crash` at more.c" in errors and "another kernel sets or allocates" in errors


@pytest.fixture(scope="module")
def checked(tmp_path_factory):
    return stencil.build(*sources(tmp_path_factory.mktemp("checked"))[:2], flags=["-fcheck=bounds"])


@pytest.mark.parametrize(
    ("mistake", "comment", "how", "quoted"),
    [
        (2, "! stops", "it executed a STOP statement", "STOP the depth is negative"),
        (3, "! error stops", "it executed a STOP statement", "ERROR STOP 7"),
        (4, "! overruns", "it met a Fortran run-time error", "above upper bound of 1"),
        (5, "! opens", "it met a Fortran run-time error", "No such file or directory"),
        (7, "! reads", "it met a Fortran run-time error", "End of file"),
        (6, "! stops silently", "it executed a STOP statement", "too salty"),
    ],
)
def test_a_stop_fails_once_and_says_so(request, venue, checked, mistake, comment, how, quoted):
    with pytest.raises(stencil.JobFailed) as caught, stencil.Job(**venue) as job:
        job.launch(checked.step, write(job.grid((3,), (3,)).field("u", [0.0, 1.0, 2.0])), mistake)
    first, *_, last = str(caught.value).splitlines()
    assert first == f"kernel `step` in partition 1 at iteration 0 failed: {how}"
    assert f"`physics` at {line_of('physics.f90', PHYSICS, comment)}\n" in str(caught.value)
    assert last.endswith(quoted)
    if "cluster" in venue:
        cluster = request.getfixturevalue("cluster")
        assert cluster.events(job.name, "resumed") == []


def test_an_error_in_a_fortran_read_leaves_the_drivers_locale_alone(checked):
    before = locale.getencoding()
    with pytest.raises(stencil.JobFailed), stencil.Job(reference=True) as job:
        job.launch(checked.step, write(job.grid((1,), (1,)).field("u", 1.0)), 7)
    assert locale.getencoding() == before


@pytest.mark.skipif(not shutil.which("c++"), reason="there is no C++ compiler")
@pytest.mark.parametrize("culprit", ["step", "stencil_init"])
def test_exit_in_a_function_with_destructors(venue, tmp_path, culprit):
    (tmp_path / "k.cpp").write_text(f"""#include <cstdlib>
#include <string>
#include "stencil.h"
void quit(std::string name) {{ if ((name + "!").append(40, ' ').find("{culprit}!") == 0) exit(3); }}
extern "C" void stencil_init() {{ quit("stencil_init"); }}
extern "C" int step(stencil_task *) {{ quit("step"); return STENCIL_OK; }}""")
    with pytest.raises(stencil.JobFailed) as caught, stencil.Job(**venue) as job:
        job.launch(stencil.build(tmp_path / "k.cpp").step, write(job.grid((1,), (1,)).field("u")))
    assert "it called exit(3)\n  in `quit" in str(caught.value)
    assert f"`{culprit}` at k.cpp:" in str(caught.value)


@pytest.mark.parametrize("call", ["exit", "_exit"])
def test_a_child_that_a_kernel_forks_can_exit(job, tmp_path, call):
    (tmp_path / "k.c").write_text(f"""#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
#include "stencil.h"
int forks(stencil_task *task) {{
  int status = 0;
  pid_t child = fork();
  if (child == 0) {call}(5);
  waitpid(child, &status, 0);
  stencil_contribute(task, 0, WEXITSTATUS(status));
  return STENCIL_OK;
}}""")
    job.graph(2)
    assert job.launch(stencil.build(tmp_path / "k.c").forks, reduce="sum") == 10


@pytest.fixture
def compiled(tmp_path, monkeypatch):
    """Builds the files of a folder in a new process. Returns the sum, and what was compiled."""
    for variable, compiler in (("CC", "cc"), ("FC", "gfortran")):
        logger = tmp_path / variable
        logger.write_text(f'#!/bin/sh\necho "$*" >> {tmp_path}/log\nexec {compiler} "$@"\n')
        logger.chmod(0o700)
        monkeypatch.setenv(variable, str(logger))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    (tmp_path / "sum.py").write_text("""import hashlib, sys, stencil
kernels = stencil.build("constants.f90", "term.f90", "kernel.c", flags=sys.argv[1:])
with stencil.Job() as job:
    job.graph(1)
    print(int(job.launch(kernels.kernel, reduce="sum")), hashlib.md5(kernels._code).hexdigest())
""")

    def build(folder, *flags):
        (tmp_path / "log").write_text("")
        output, _ = run("run", tmp_path / "sum.py", "--reference", "--", *flags, cwd=folder)
        total, code = output.split()
        by_level = {}
        for words in map(str.split, (tmp_path / "log").read_text().splitlines()):
            if "-c" in words:
                level = tuple(it for it in words if it.startswith("-mavx"))
                by_level.setdefault(level, []).append(os.path.basename(words[-3]))
        files = by_level.get((), [])
        assert all(it == files for it in by_level.values())
        return int(total), files, code

    return build


def model(folder):
    (folder / "deep").mkdir(parents=True)
    (folder / "deep/ones.inc").write_text("integer, parameter :: ones = 1\n")
    (folder / "deep/tens.h").write_text("static inline int tens(void) { return 10; }\n")
    (folder / "constants.f90").write_text(
        'module constants ! A preprocessor would fail /* here\ninclude "deep/ones.inc"\nend\n'
    )
    (folder / "term.f90").write_text("integer function t() bind(C)\nuse constants\nt = ones\nend\n")
    (folder / "kernel.c").write_text("""#include "stencil.h"
#include "deep/tens.h"
int t(void);
int kernel(stencil_task *task) { stencil_contribute(task, 0, t() + tens()); return STENCIL_OK; }""")
    return folder


EVERYTHING = ["stencil.F90", "constants.f90", "term.f90", "kernel.c"]


def test_only_what_has_changed_is_compiled_again(compiled, tmp_path):
    folder = model(tmp_path / "a model")
    total, files, code = compiled(folder)
    assert (total, files) == (11, EVERYTHING)
    assert compiled(folder) == (11, [], code)
    (folder / "deep/tens.h").write_text("static inline int tens(void) { return 20; }\n")
    assert compiled(folder)[:2] == (21, ["kernel.c"])
    (folder / "deep/ones.inc").write_text("integer, parameter :: ones = 2\n")
    assert compiled(folder)[:2] == (22, ["constants.f90", "term.f90"])
    assert compiled(folder, "-O1")[:2] == (22, EVERYTHING)


RATE = """#include "stencil.h"
#include "rate.h"
int kernel(stencil_task *task) { stencil_contribute(task, 0, RATE); return STENCIL_OK; }"""
TABLE = r"""asm(".section .rodata\ntable: .incbin \"%s/table\"\n.text");
extern const char table[] __attribute__((visibility("hidden")));
#define RATE (table[0] - '0')"""


@pytest.mark.parametrize(
    ("flags", "file", "text"),
    [
        ("-MMD -MP", "rate.h", "#define RATE %d"),
        ("-MD -MF other.d", "rate.h", "#define RATE %d"),
        ("-Wp,-MMD,other.d", "rate.h", "#define RATE %d"),
        ("@{}/options", "options", "-DRATE=%d"),
        ("", "wrapper", 'exec cc -DRATE=%d "$@"'),
        ("", "site", "set -- -DRATE=%d $*"),
        ("", "table", "%d"),
    ],
)
def test_no_stale_object_is_used(tmp_path, monkeypatch, flags, file, text):
    files = {"k.c": RATE, "site": "", "wrapper": f'. {tmp_path}/site; exec cc "$@"'}
    for name, it in (files | {"rate.h": TABLE % tmp_path * (file == "table")}).items():
        (tmp_path / name).write_text(it)
    monkeypatch.setenv("CC", f"sh {tmp_path}/wrapper")
    with stencil.Job(reference=True) as job:
        job.graph(1)
        for rate in 1, 2:
            (tmp_path / file).write_text(text % rate)
            library = stencil.build(tmp_path / "k.c", flags=flags.format(tmp_path).split())
            assert job.launch(library.kernel, reduce="sum") == rate


def test_fortran_is_compiled_again_with_the_flags_of_a_makefile(compiled, tmp_path):
    folder = model(tmp_path / "model")
    (folder / "constants.f90").write_text('module constants\n#include "deep/ones.inc"\nend\n')
    (folder / "options").write_text("-cpp -MMD -MP")
    assert compiled(folder, f"@{folder}/options")[:2] == (11, EVERYTHING)
    (folder / "deep/ones.inc").write_text("integer, parameter :: ones = 2\n")
    assert compiled(folder, f"@{folder}/options")[:2] == (12, ["constants.f90", "term.f90"])


def test_the_library_depends_neither_on_its_folder_nor_on_a_cache(compiled, tmp_path, monkeypatch):
    first = compiled(model(tmp_path / "here"))
    monkeypatch.setenv("XDG_CACHE_HOME", "/proc/no such folder")
    assert compiled(model(tmp_path / "far/away")) == first


@pytest.mark.parametrize("flags", [[], ["-flto"], ["-g", "-flto=2"], ["-I{}/../common"]], ids=str)
def test_nor_on_the_paths_in_assertions_or_on_chance(tmp_path, monkeypatch, flags):
    codes = set()
    for root, cache in (tmp_path / "here", "a"), (tmp_path / "far/away", "b"), (tmp_path, "b"):
        (tmp_path / cache).mkdir(exist_ok=True)
        monkeypatch.setattr(compiling, "_cache", lambda cache=cache: tmp_path / cache)
        folder = model(root / "model")
        (root / "common").mkdir()
        tens = "#include <assert.h>\nstatic inline int tens(void) { assert(t()); return 10; }"
        (root / "common/tens.h").write_text(tens)
        common = "#include <tens.h>" if "-I" in str(flags) else tens
        (folder / "deep/tens.h").write_text(f"int t(void);\n{common}")
        (folder / "say.F90").write_text('subroutine say\n#include "deep/say.h"\nend\n')
        (folder / "deep/say.h").write_text("print *, 1\n")
        sources = (folder / it for it in ("constants.f90", "term.f90", "say.F90", "kernel.c"))
        codes.add(stencil.build(*sources, flags=[it.format(folder) for it in flags])._code)
    assert len(codes) == 1
