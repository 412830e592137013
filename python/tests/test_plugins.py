"""A library that kernels load with `dlopen` behaves as it does in a plain program."""

from pathlib import Path

import pytest
from support import Cluster
from test_libraries_like_programs import KERNELS, link, results

import stencil

LOADS = """#include <dlfcn.h>
static double call(const char *name, int flags, const char *function, double x) {
  return ((double (*)(double))dlsym(dlopen(name, flags), function))(x);
}"""
CROWD = """#include <unistd.h>
static _Atomic int inside;
double count(double x) { int seen = ++inside; usleep(5000); --inside; return seen; }"""
MODEL = "double dt = 1; double scale(double x) { return dt *= x; }"


@pytest.fixture(autouse=True)
def folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def u(job: stencil.Job) -> stencil.Field:
    return job.grid((48,), (48,)).field("u")


def host(setup: str, fill: str, *others: str, top: str = "") -> stencil.Library:
    return stencil.Library(link("k", KERNELS.format(f"{LOADS}\n{top}", setup, fill), *others))


@pytest.mark.parametrize("flags", ["RTLD_NOW", "RTLD_LAZY", "RTLD_NOW | RTLD_GLOBAL"])
def test_no_two_tasks_use_its_statics_at_once(cluster: Cluster, flags: str) -> None:
    link("crowd", CROWD)
    with stencil.Job(cluster=cluster.folder) as job:
        u, library = (
            job.grid((48,), (48,)).field("u"),
            host("", f'call("libcrowd.so", {flags}, "count", 0)'),
        )
        assert results(job, u, library.fill, library.fill) == [1, 1]


@pytest.mark.parametrize("name", ['"libmodel.so"', '"libm.so.6"', "0"])
def test_tasks_still_run_side_by_side(cluster: Cluster, name: str) -> None:
    """A process's first task waits for a second, which shows itself by taking a socket's name."""
    link("model", MODEL)
    meet = """#include <stdio.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>
static int is_taken(char kind, int *held) {
  struct sockaddr_un at = {AF_UNIX};
  sprintf(at.sun_path + 1, "stencil-test-%d-%c", getpid(), kind);
  *held = socket(AF_UNIX, SOCK_DGRAM, 0);
  return bind(*held, (void *)&at, sizeof at) && !close(*held);
}
static int meet(void) {
  int own, met;
  if (is_taken('i', &own)) return is_taken('m', &met), 1;
  for (int tries = 0; tries < 3000; tries++, usleep(10000)) {
    struct sockaddr_un at = {AF_UNIX};
    sprintf(at.sun_path + 1, "stencil-test-%d-m", getpid());
    if (!connect(own, (void *)&at, sizeof at)) return 1;
  }
  return 0;
}"""
    with stencil.Job(cluster=cluster.folder) as job:
        library = host("", f"(dlopen({name}, RTLD_NOW), meet())", top=meet)
        assert results(job, job.grid((48,), (48,)).field("u"), library.fill) == [1]


@pytest.mark.parametrize("name", ["libmodel.so", "./libmodel.so"])
def test_a_set_up_call_acts_once(job: stencil.Job, u: stencil.Field, name: str) -> None:
    link("model", MODEL)
    library = host(*(f'call("{name}", RTLD_LAZY, "scale", {it})' for it in ("x", 1)))
    job.launch(library.setup, 3600.0)
    job.launch(library.setup, 2.0)
    assert results(job, u, library.fill, library.fill) == [7200, 7200]


def test_so_does_one_that_every_partition_makes(job: stencil.Job, u: stencil.Field) -> None:
    link("model", MODEL)
    numbers = "x + (task->partition < 0)", 1
    library = host(*(f'call("libmodel.so", RTLD_NOW, "scale", {it})' for it in numbers))
    job.launch(library.setup, 3.0)
    job.launch(library.setup, 5.0)
    assert results(job, u, library.fill) == [15]


@pytest.mark.parametrize(
    ("links", "before"),
    [(["-lmodel"], "0"), ([], 'dlopen("libmodel.so", RTLD_NOW | RTLD_GLOBAL)')],
    ids=["linked", "global"],
)
def test_it_shares_a_library_with_the_kernels(
    job: stencil.Job, u: stencil.Field, links: list[str], before: str
) -> None:
    link("model", MODEL)
    link("plugin", "extern double dt; double get(double x) { return dt; }", *links)
    fill = f'({before}, call("libplugin.so", RTLD_NOW, "get", 0))'
    library = host("dt *= x", fill, "-lmodel", top="extern double dt;")
    job.launch(library.setup, 3600.0)
    assert results(job, u, library.fill) == [3600]


def test_it_finds_libraries_beside_itself(job: stencil.Job, u: stencil.Field) -> None:
    link("model", MODEL)
    source = "double scale(double); double pass(double x) { return scale(x); }"
    link("plugin", source, "-lmodel", "-Wl,-rpath,$ORIGIN")
    Path("parts").mkdir()
    for name in "libmodel.so", "libplugin.so":
        Path(name).rename(f"parts/{name}")
    library = host(*(f'call("parts/libplugin.so", RTLD_NOW, "pass", {it})' for it in ("x", 1)))
    job.launch(library.setup, 3600.0)
    assert results(job, u, library.fill) == [3600]


def test_closing_it_resets_its_statics(job: stencil.Job, u: stencil.Field) -> None:
    link("model", MODEL)
    once = """static double once(void) {
  void *model = dlopen("libmodel.so", RTLD_NOW);
  double dt = ((double (*)(double))dlsym(model, "scale"))(2);
  return dlclose(model), dt;
}"""
    assert results(job, u, host("", "once() + once()", top=once).fill) == [4]


def test_state_in_it_is_refused(cluster: Cluster) -> None:
    link("model", MODEL)
    library = host("", 'call("libmodel.so", RTLD_NOW, "scale", 2)')
    with (
        pytest.raises(stencil.JobFailed, match="earlier tasks"),
        stencil.Job(cluster=cluster.folder) as job,
    ):
        results(job, job.grid((48,), (48,)).field("u"), library.fill)


@pytest.mark.parametrize("others", [[], ["-Wl,--no-as-needed", "-lmodel"]], ids=["same", "linked"])
def test_dlsym_finds_its_own_function(
    job: stencil.Job, u: stencil.Field, others: list[str]
) -> None:
    gamma = "double gamma(double x) { return %d; }"
    link("model", gamma % 7)
    top = "" if others else gamma % 3
    library = host("", 'call("libmodel.so", RTLD_NOW, "gamma", 1)', *others, top=top)
    assert results(job, u, library.fill) == [7]


BESIDE = """#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
double by_origin(double x) { return !!dlopen("$ORIGIN/libmodel.so", RTLD_NOW); }
double by_address(double x) {
  Dl_info info;
  return dladdr(by_address, &info) && strstr(info.dli_fname, "/libplugin.so");
}"""


@pytest.mark.parametrize("function", ["by_origin", "by_address"])
def test_it_knows_its_own_folder(job: stencil.Job, u: stencil.Field, function: str) -> None:
    link("model", MODEL)
    link("plugin", BESIDE)
    library = host("", f'call("libplugin.so", RTLD_NOW, "{function}", 0)')
    assert results(job, u, library.fill) == [1]


@pytest.mark.parametrize("handle", ["0", "dlopen(0, RTLD_NOW)"])
def test_it_may_become_global(job: stencil.Job, u: stencil.Field, handle: str) -> None:
    link("model", MODEL)
    opens = (f'dlopen("libmodel.so", RTLD_NOW | {it})' for it in (0, "RTLD_GLOBAL"))
    library = host("", f'({", ".join(opens)}, !!dlsym({handle}, "scale"))')
    assert results(job, u, library.fill) == [1]


@pytest.mark.xfail(strict=True, raises=stencil.JobFailed, reason="it has one copy for all cores")
def test_a_set_up_call_acts_once_in_a_global_plugin(cluster: Cluster) -> None:
    link("model", MODEL)
    flags = "RTLD_NOW | RTLD_GLOBAL"
    library = host(*(f'call("libmodel.so", {flags}, "scale", {it})' for it in ("x", 1)))
    with stencil.Job(cluster=cluster.folder) as job:
        u = job.grid((48,), (48,)).field("u")
        job.launch(library.setup, 3600.0)
        assert results(job, u, library.fill) == [3600]


@pytest.mark.xfail(strict=True, raises=stencil.JobFailed, reason="Older set-up in a global plugin")
def test_a_global_plugin_never_goes_back_to_an_older_set_up() -> None:
    """One thread runs all tasks. An audit's copy makes the first call again."""
    source = """static double kept, has_gone_back;
double keep(double x) { if (x < kept) has_gone_back = 1; return kept = x; }
double ask(double x) { return has_gone_back; }"""
    link("keeper", source)
    call = 'call("libkeeper.so", RTLD_NOW | RTLD_GLOBAL, "{}", {})'.format
    library = host(call("keep", "x + (task->partition < 0)"), call("ask", 0))
    with stencil.Job(reference=True) as job:
        u = job.grid((4,), (4,)).field("u")
        job.launch(library.setup, 1.0)
        job.launch(library.setup, 2.0)
        found = results(job, u, library.fill)
    assert found == [0]


def test_a_kernel_s_global_does_not_hide_the_system_s_function(job: stencil.Job) -> None:
    link(
        "sleeper", "int usleep(unsigned); double f(double x) { return usleep(0) + x; }", "-nostdlib"
    )
    library = host("", 'call("libsleeper.so", RTLD_NOW, "f", usleep)', top="double usleep = 2;")
    assert results(job, job.grid((4,), (4,)).field("u"), library.fill) == [2]
