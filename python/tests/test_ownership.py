"""A driver acts only on the job that is its own, and ends it as its script has ended."""

import os
import signal
import subprocess
import sys
import textwrap

import pytest
from support import PATIENCE_S, finish, run, start, state, wait_for

import stencil
from stencil._driver import queueing

PRELUDE = """
import multiprocessing, os, sys, time
from sys import exit as early_exit
import stencil

def add(u, rate):
    u += rate

def field(job, rate=1.0):
    u = job.grid((256, 256), tiles=(2, 2)).field("u")
    job.launch(add, stencil.write(u), rate)
    return u
"""


@pytest.fixture
def script(tmp_path):
    def write(text):
        (path := tmp_path / "model.py").write_text(PRELUDE + textwrap.dedent(text))
        return path

    return write


def plain_python(*words, cluster, **options):
    there = {**os.environ, **({"STENCIL_CLUSTER": str(cluster.folder)} if cluster else {})}
    options |= {"env": there, "capture_output": True, "text": True, "timeout": PATIENCE_S}
    return subprocess.run([sys.executable, *words], **options)


def test_ctrl_c_in_a_replaced_driver_spares_the_job(script, cluster):
    driver = script("""
        with stencil.Job() as job:
            u = field(job)
            job.wait()
            print("waiting", flush=True)
            input()
            print(u.fetch().mean())
    """)
    words, drivers = ("run", driver, "--cluster", cluster.folder, "--name", "twice"), []
    for _ in range(2):
        drivers.append(start(*words, stdin=subprocess.PIPE))
        assert drivers[-1].stdout.readline() == "waiting\n"
    old, new = drivers
    wait_for(lambda: state(old.pid) == "S")
    old.send_signal(signal.SIGINT)
    assert "another driver has taken over" in finish(old, 130)[1]
    print(file=new.stdin, flush=True)
    assert finish(new)[0] == "1.0\n"


@pytest.mark.parametrize("name", [[], ["--name", "ensemble"]], ids=["unnamed", "named"])
def test_forked_drivers_have_a_job_each(script, where, name):
    driver = script("""
        def member(rate):
            with stencil.Job(workers=1) as job:
                u = field(job, rate)
                job.wait()
                if rate > 1:
                    both_have_data.wait(100)
                return float(u.fetch().mean())

        context = multiprocessing.get_context("fork")
        both_have_data, spin_up = context.Barrier(2), member(1.0)
        with context.Pool(2) as pool:
            print(spin_up, pool.map(member, [2.0, 100.0]))
    """)
    assert run("run", driver, *where, *name)[0] == "1.0 [2.0, 100.0]\n"


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_a_parent_and_its_first_child_do_not_both_take_the_given_name(script, method):
    driver = script(f"""
        def member(both_are_open):
            with stencil.Job() as job:
                os.write(1, job.name.encode() + b" ")
                both_are_open.wait(100)

        if __name__ == "__main__":
            context = multiprocessing.get_context({method!r})
            barrier = context.Barrier(2)
            child = context.Process(target=member, args=(barrier,))
            child.start()
            member(barrier)
            child.join()
    """)
    first, second = sorted(run("run", driver, "--reference", "--name", "sea")[0].split())
    assert first == "sea" != second


def test_a_forked_reference_run_does_not_wait_for_its_parents_threads(script, tmp_path):
    (tmp_path / "idle.c").write_text(
        "#include <stencil.h>\nint idle(stencil_task *t) { return STENCIL_OK; }"
    )
    driver = script(f"""
        idle = stencil.build({str(tmp_path / "idle.c")!r}).idle

        def member():
            with stencil.Job() as job:
                job.graph(64)
                job.launch(idle, job.array("a", 1))

        member()
        child = multiprocessing.get_context("fork").Process(target=member, daemon=True)
        child.start()
        child.join(60)
        print(child.exitcode)
    """)
    assert run("run", driver, "--reference")[0] == "0\n"


def test_a_forked_child_is_refused_its_parents_job_and_does_not_harm_it(script, where):
    driver = script("""
        with stencil.Job() as job:
            u = field(job)
            job.wait()
            if os.fork() == 0:
                __import__("signal").alarm(60)
                try:
                    u.fetch()
                except stencil.BadInput as error:
                    print(error)
                sys.exit()
            print(os.wait()[1], u.fetch().mean())
    """)
    refusal, answer = run("run", driver, *where)[0].splitlines()
    assert "forked child" in refusal and answer == "0 1.0"


EXITS = {
    "sys.exit('the file is missing')": 1,
    "raise SystemExit(7)": 7,
    "early_exit(7)": 7,
    "try: sys.exit(0)\nexcept SystemExit: exit(7)": 7,
    "sys.exit(0)": 0,
    "raise SystemExit(0)": 0,
    "try: sys.exit(7)\nexcept SystemExit: pass": 0,
}


@pytest.mark.parametrize(("ending", "code"), EXITS.items())
def test_a_job_without_a_block_ends_as_the_script_exits(script, cluster, tmp_path, ending, code):
    text = f"job = stencil.Job()\njob.output('out', field(job)).write()\nprint(job.name)\n{ending}"
    done = plain_python(script(text), cluster=cluster, cwd=tmp_path)
    assert done.returncode == code, done.stderr
    assert cluster.job(done.stdout.strip())["state"] == ("failed" if code else "finished")
    assert code or (tmp_path / "out/u/c/0").exists()


def test_an_exit_with_an_error_exports_the_work_of_a_temporary_cluster(script, tmp_path):
    driver = script("""
        os.environ["STENCIL_SHAPE"] = "1,3,1,1"
        job = stencil.Job("sea", checkpoint_every=0.1)
        u = field(job)
        folder = job._cluster.temporary_folder()
        jobs = f"{sys.executable} -m stencil jobs --json --cluster {folder}"
        for _ in job.steps():
            job.launch(add, stencil.write(u), 1.0)
            if '"checkpoint":null' not in os.popen(jobs).read():
                raise SystemExit(7)
    """)
    done = plain_python(driver, cluster=None, cwd=tmp_path)
    assert done.returncode == 7 and [*tmp_path.glob("sea.restart/export-*")], done.stderr


def test_an_empty_key_is_refused(cluster):
    assert "--key" in cluster.run("cancel", "sea", "--key=", code=2)[1]


@pytest.mark.parametrize("verb", ["run", "submit"])
def test_the_subprocesses_of_a_named_script_have_a_job_each(script, cluster, tmp_path, verb):
    driver = script(f"""
        import subprocess

        os.chdir({str(tmp_path)!r})
        if sys.argv[1:]:
            with stencil.Job(workers=1) as job:
                open(sys.argv[1], "w").close()
                while not (os.path.exists("1") and os.path.exists("2")):
                    time.sleep(0.05)
                print(field(job, float(sys.argv[1])).fetch().mean(), file=open("results", "a"))
        else:
            python, run = [sys.executable], [sys.executable, "-m", "stencil", "run"]
            lines = [*python, "model.py", "1"], [*run, "model.py", "--", "2"]
            codes = [it.wait() for it in [*map(subprocess.Popen, lines)]]
            sys.exit(any(codes) or subprocess.call([*python, "model.py", "3"]))
    """)
    cluster.run(verb, driver, "--name", f"members-{verb}", *["--wait"][: verb == "submit"])
    assert sorted((tmp_path / "results").read_text().split()) == ["1.0", "2.0", "3.0"]


def test_a_pool_that_outlives_a_job_does_not_hold_up_its_cluster(script):
    driver = script("""
        with stencil.Job() as job:
            total = field(job).fetch().sum()
            pool = multiprocessing.get_context("fork").Pool(1)
        print(pool.apply(int, [total]))
    """)
    assert run("run", driver, "--machines", 1, "--cores", 1)[0] == "65536\n"


def test_a_driver_that_takes_up_a_running_job_can_have_it_debugged(script, cluster, tmp_path):
    driver = script("""
        with stencil.Job(workers=1) as job:
            u = field(job)
            job.end_iteration()
            job.wait()
            if sys.argv[1:]:
                os._exit(9)
            job.launch(add, stencil.write(u), float("nan"))
            float(u.max())
    """)
    cluster.run("run", driver, "--name", "watched", "--", "die", code=9)
    cluster.run("run", driver, "--name", "watched", f"--debug={tmp_path / 'tasks'}", code=1)
    assert (tmp_path / "tasks/nan-in-u.task").exists()


def test_a_job_that_would_wait_for_ever_for_the_scripts_other_job_is_refused(script, own_cluster):
    driver = script("""
        first = stencil.Job()
        field(first).fetch()
        second = stencil.Job(workers=None if "shared" in sys.argv else 4)
        if "in turn" in sys.argv:
            first.finish()
        print(field(second).fetch().mean())
    """)
    assert "workers=" in own_cluster.run("run", driver, code=3)[1]
    for way in ("in turn", "shared"):
        assert own_cluster.run("run", driver, "--", way)[0] == "1.0\n"


def test_jobs_that_have_shared_out_the_workers_wait_for_missing_ones(monkeypatch):
    def job(name, state, *workers):
        return {"name": name, "state": state, "workers": workers, "spares": 0}

    jobs = [job("sea", "running", "the only one left"), job("air", "queued")]
    status = {"jobs": jobs, "processes": [{"role": "worker"}]}
    monkeypatch.setattr(queueing, "_status", lambda _: status)
    monkeypatch.setattr(queueing, "_is_only_thread", lambda: True)
    monkeypatch.setattr(queueing, "_PERIOD_S", 0)
    check = queueing.deadlock_check("", "air", 1)
    with stencil.Job("sea", reference=True, workers=1):
        check(), check()
    with stencil.Job("sea", reference=True), pytest.raises(stencil.Refused):
        check(), check()
