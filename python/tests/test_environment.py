"""A job keeps its first driver's environment, and logs no secret."""

import hashlib
import os
import re
import subprocess

import pytest
from leaks import logged, stored
from support import Cluster, run

import stencil

MODEL = """
import os, sys
import stencil

def option(name):
    return float(os.environ[name])

KERNELS = {
    "named": lambda u: u.__iadd__(option("RATE")).sum(),
    "computed": lambda u: u.__iadd__(option("rate".upper())).sum(),
    "program": lambda u: u.__iadd__(float(os.popen("echo $RATE").read())).sum(),
    "relative": lambda u: u.__iadd__(float(open("rate").read())).sum(),
    "arguments": lambda u: u.__iadd__(float(getattr(sys, "ARGV".lower())[2])).sum(),
}
kernel = KERNELS.get(sys.argv[1]) or stencil.build(os.path.dirname(__file__) + "/force.c").force
with stencil.Job(workers=1) as job:
    u = job.grid((4,), (1,)).field("u")
    for step in job.steps(6, stencil.State()):
        job.launch(kernel, stencil.write(u), reduce="sum" if sys.argv[1] in KERNELS else None)
        job.wait()
        if step == 2 and not os.path.exists(__file__ + ".died"):
            open(__file__ + ".died", "w").close()
            os._exit(9)
    print(u.fetch()[0])
"""
FORCE = """#include <stdio.h>
#include <stdlib.h>
#include "stencil.h"
int force(stencil_task *task) {
  *(double *)stencil_write(task, 0, STENCIL_F64, 1).data += atof(getenv("RATE"));
  return STENCIL_OK;
}
"""


def is_in(folder, text):
    return text in stored(folder)


@pytest.fixture
def drive(cluster, tmp_path, kernel):
    (tmp_path / "model.py").write_text(MODEL)
    (tmp_path / "rate").write_text("1")
    opens = 'fclose(fopen("rate", "r")); return' if kernel == "opening" else "return"
    (tmp_path / "force.c").write_text(FORCE.replace("return", opens))

    def drive(code, rate, login, folder=tmp_path):
        words = tmp_path / "model.py", "--name", f"rate-{kernel}", "--", kernel, rate
        variables = {"RATE": str(rate), "LOGIN_NUMBER": login, "KRB5CCNAME": login}
        return cluster.run("run", *words, code=code, cwd=folder, env=os.environ | variables)

    drive(9, 1, "first")
    cluster.run("export", f"rate-{kernel}", tmp_path / "export")
    return drive


@pytest.mark.parametrize("kernel", ["named", "native"])
def test_a_rerun_is_refused_for_a_variable_that_a_kernel_names_and_for_no_other(drive, tmp_path):
    assert "`RATE`, and the job's first driver had '1'" in drive(3, 2, "first")[1]
    assert drive(0, 1, "second", tmp_path.parent)[0] == "6.0\n"


@pytest.mark.parametrize(("kernel", "name"), [("computed", "RATE"), ("arguments", "sys.argv")])
def test_so_is_a_task_that_reads_one(drive, cluster, kernel, name):
    assert f"it reads `{name}`, of which this driver has another" in drive(1, 2, "first")[1]
    cluster.run("retry", f"rate-{kernel}")
    assert drive(0, 1, "second")[0] == "6.0\n"


@pytest.mark.parametrize(("kernel", "code"), [("relative", 1), ("opening", 3)])
def test_so_is_a_relative_path_in_a_rerun_from_elsewhere(drive, cluster, tmp_path, kernel, code):
    (other := tmp_path / "other").mkdir()
    (other / "rate").write_text("2")
    assert f"began in another folder, {tmp_path};" in drive(code, 1, "first", other)[1]
    if kernel == "relative":
        cluster.run("retry", f"rate-{kernel}")
    assert drive(0, 1, "first")[0] == "6.0\n"


@pytest.mark.parametrize("kernel", ["program"])
def test_a_program_keeps_the_first_value_until_the_job_is_resumed(drive, cluster, tmp_path):
    out, errors = drive(0, 2, "first")
    assert out == "6.0\n"
    assert "kernels keep the values that the job began with of RATE" in errors
    assert not is_in(tmp_path / "export", b"LOGIN_NUMBER")
    cluster.run("resume", tmp_path / "export")
    assert drive(0, 2, "first")[0] == "9.0\n"


def test_a_secret_is_each_machines_own_and_is_never_logged(tmp_path, monkeypatch):
    (tmp_path / "force.c").write_text(FORCE.replace("RATE", "SHIFT_KEY"))
    kernels = [
        stencil.build(tmp_path / "force.c").force,
        lambda u: u.fill(os.environ["shift_key".upper()]),
        lambda u: u.fill(os.environ["SHIFT_KEY"]),
        lambda u: u.fill(os.environ.copy()["SHIFT_KEY"]),
        lambda u: u.fill(subprocess.getoutput("echo $SHIFT_KEY")),
        lambda u: u.fill(next(it for name, it in os.environ.items() if name[:6] == "SHIFT_")),
    ]

    def answer(kernel):
        with stencil.Job(cluster=cluster.folder) as job:
            u = job.grid((2,), (2,)).field("u")
            job.launch(kernel, stencil.write(u))
            return {*u.fetch().tolist()}, len(cluster.job(job.name)["workers"])

    monkeypatch.setenv("SHIFT_KEY", "1")
    with Cluster(tmp_path / "cluster", machines=1, cores=1) as cluster:
        monkeypatch.setenv("SHIFT_KEY", "918273645")
        monkeypatch.setenv("BASIN", "the Weddell Sea")
        assert answer(lambda u: u.fill(len(os.environ["BASIN"]))) == ({15}, 1)
        for kernel in kernels:
            with pytest.raises(stencil.JobFailed, match=r"`SHIFT_KEY`.*start the nodes with it"):
                answer(kernel)
        cluster.run("up", "--machines", 2, "--cores", 1)
        assert [*map(answer, kernels)] == [({918273645}, 1)] * len(kernels)
    assert not logged(cluster.folder, known=b"the Weddell Sea").count(b"918273645")
    assert not is_in(tmp_path, b"918273645")


def test_a_program_must_be_given_a_secret_that_the_script_sets(cluster, monkeypatch):
    def ask(**options):
        return float(subprocess.check_output("printenv SORT_KEY || echo 0", shell=True, **options))

    def answer(kernel):
        with stencil.Job(cluster=cluster.folder, workers=1) as job:
            job.graph(1)
            return float(job.launch(kernel, reduce="max"))

    monkeypatch.setenv("SORT_KEY", "3")
    assert answer(lambda: 1) == 1
    with pytest.raises(stencil.JobFailed, match=r"`SORT_KEY`.*give it to the kernel"):
        answer(lambda: ask())
    key = os.environ.pop("SORT_KEY")
    assert answer(lambda: ask(env={**os.environ, "SORT_KEY": key})) == 3


STARTS_A_PROGRAM = """
import os, stencil

def kernel():
    return len(os.popen("printenv SORT_KEY").read() + dict(os.environ)["BASIN"])

with stencil.Job(workers=1) as job:
    job.graph(1)
    assert float(job.launch(kernel, reduce="max")) == kernel()
"""
UNRELATED = {
    "GITHUB_TOKEN": "ghp_" + "x7Q" * 12,
    "CDSAPI_KEY": "12345678-aaaa-bbbb-cccc-0123456789ab",
    "GOOGLE_APPLICATION_CREDENTIALS": "/home/me/key.json",
    "DATABASE": "sql://me:word@host/sea",
}


def test_or_that_it_inherits_unless_that_is_a_credential(cluster, tmp_path):
    (script := tmp_path / "model.py").write_text(STARTS_A_PROGRAM)
    login = os.environ | UNRELATED | {"BASIN": "Ross"}
    cluster.run("run", script, "--name", "unrelated", env=login)
    for value in "3", "potential_temperature":
        words = "run", script, "--name", f"sort-{value}"
        errors = cluster.run(*words, env=login | {"SORT_KEY": value}, code=1)[1]
        assert re.search("`SORT_KEY`.*start the nodes with it", errors)


READS_A_SECRET = """
import os, sys
import archive, stencil

TOKEN = os.environ["A_TOKEN"]
with stencil.Job(workers=1) as job:
    u = job.grid((4,), (1,)).field("u")
    for step in job.steps(6, stencil.State() if sys.argv[1] == "state" else None):
        job.launch(lambda u: u.fill(archive.depth()), stencil.write(u))
        job.wait()
        if step == 3 and TOKEN:
            os._exit(9)
"""
ARCHIVE = """
from os import environ
TOKEN = environ["A_TOKEN"]
HEADERS = {"Authorization": f"Bearer {TOKEN}"}
def depth():
    return 5
"""


@pytest.mark.parametrize("loop", ["plain", "state"])
def test_a_secret_that_only_the_driver_or_an_import_reads_is_not_kept(tmp_path, monkeypatch, loop):
    (packages := tmp_path / "site-packages").mkdir()
    (packages / "archive.py").write_text(ARCHIVE)
    (tmp_path / "model.py").write_text(READS_A_SECRET)
    monkeypatch.setenv("PYTHONPATH", str(packages), prepend=":")
    monkeypatch.setenv("A_TOKEN", "s918273645")
    with Cluster(tmp_path / "cluster", machines=3, cores=1) as cluster:
        cluster.run("run", tmp_path / "model.py", "--name", "job", "--", loop, code=9)
        cluster.run("export", "job", tmp_path / "export")
    found = logged(cluster.folder, known=b"A_TOKEN") + stored(tmp_path)
    assert not found.count(b"s918273645")
    assert not found.count(hashlib.sha256(b"'s918273645'").hexdigest()[:16].encode())


PRELOADED = """
import os, stencil

def is_preloaded(pid):
    variables = open(f"/proc/{pid}/environ").read().split("\\0")
    return any(it.startswith("LD_PRELOAD=/") for it in variables)

with stencil.Job(workers=1) as job:
    job.graph(1)
    pids = [int(job.launch(it, reduce="max")) for it in (lambda: os.getpid(), lambda: os.getppid())]
    assert all(map(is_preloaded, [os.getpid(), *pids]))
    assert int(job.launch(lambda: hash("sea") % 9973, reduce="max")) == hash("sea") % 9973
"""


def test_drivers_workers_and_hosts_start_alike(cluster, tmp_path):
    (script := tmp_path / "model.py").write_text(PRELOADED)
    cluster.run("run", script)
    cluster.run("submit", script, "--name", "preloaded")
    cluster.run("wait", "preloaded")


def test_a_listed_library_may_set_a_variable_as_a_task_imports_it(monkeypatch):
    def kernel():
        import netCDF4  # noqa: F401

        return "hdf5_plugin_path".upper() in os.environ

    monkeypatch.delenv("HDF5_PLUGIN_PATH", raising=False)
    with stencil.Job(reference=True) as job:
        job.graph(1)
        assert [float(job.launch(kernel, reduce="min")) for _ in range(2)] == [1, 1]


def test_a_driver_hashes_strings_as_its_hosts_do(tmp_path):
    (script := tmp_path / "model.py").write_text(
        "import stencil\n"
        "with stencil.Job() as job:\n"
        "    job.graph(1)\n"
        "    print(int(job.launch(lambda: hash('sea') % 9973, reduce='max')), hash('sea') % 9973)"
    )
    in_host, in_driver = run("run", script, "--reference")[0].split()
    assert in_host == in_driver


READS_A_CREDENTIAL = """
import os, subprocess, sys, stencil

KERNELS = {
    "command": lambda: len(os.popen("printenv HASH_KEY").read()),
    "script": lambda: len(subprocess.check_output([sys.executable, "reader.py"])),
    "nested script": lambda: len(os.popen("sh -c ./reader.sh").read()),
    "compiled": lambda: len(subprocess.check_output(["./reader", "YEK_HSAH"])),
}
with stencil.Job(workers=1) as job:
    job.graph(1)
    assert float(job.launch(KERNELS[sys.argv[1]], reduce="max")) == KERNELS[sys.argv[1]]() > 32
"""
READER = """#include <stdio.h>
#include <stdlib.h>
int main(int count, char **words) {
  char name[9] = "";
  for (int i = 0; i < 8; i++) name[i] = words[1][7 - i];
  puts(getenv(name) ? getenv(name) : "");
}
"""


def test_a_credential_that_a_program_reads_is_needed_too(tmp_path, monkeypatch):
    def drive(way, code):
        words = "run", "model.py", "--name", f"{way[:5]}-{code}", "--", way
        return cluster.run(*words, cwd=tmp_path, env=os.environ | UNRELATED | key, code=code)[1]

    (tmp_path / "model.py").write_text(READS_A_CREDENTIAL)
    (tmp_path / "reader.py").write_text("import os\nprint(os.getenv('HASH_KEY'))")
    (tmp_path / "reader.sh").write_text('#!/bin/sh\necho "${HASH_KEY}"')
    (tmp_path / "reader.sh").chmod(0o700)
    (tmp_path / "reader.c").write_text(READER)
    subprocess.run(["cc", "reader.c", "-o", "reader"], cwd=tmp_path, check=True)
    ways, key = ("command", "script", "nested script", "compiled"), {"HASH_KEY": "5f3a" * 8}
    with Cluster(tmp_path / "cluster", machines=1, cores=1) as cluster:
        for way in ways:
            assert re.search("`HASH_KEY`.*start the nodes with it", drive(way, 1))
        monkeypatch.setenv("HASH_KEY", key["HASH_KEY"])
        cluster.run("up", "--machines", 2, "--cores", 1)
        for way in ways:
            drive(way, 0)
    assert not is_in(cluster.folder, key["HASH_KEY"].encode())
    assert not logged(cluster.folder, known=b"HASH_KEY").count(key["HASH_KEY"].encode())
