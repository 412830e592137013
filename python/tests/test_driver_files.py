"""A driver's own uses of files give plain Python's answer, in a rerun too, or are refused."""

import os
import subprocess
import sys
import textwrap

import netCDF4
import numpy as np
import pytest
import support
from support import PATIENCE_S, wait_for
from test_input_files import roll_back

HEAD = """
import ctypes, glob, os, shutil, subprocess, sys, time
from concurrent.futures import ThreadPoolExecutor
import numpy as np
import stencil
from stencil import state, write

state._Pacer.is_due = lambda *_: True
is_mended = "mended" in sys.argv

def die():
    if "die" in sys.argv:
        job.wait()
        os._exit(9)

def begin(tiles=1, **options):
    global job
    job = stencil.Job(os.environ["NAME"], workers=1, **options)
    return job.grid((4,), (tiles,)).field("u")
"""


@pytest.fixture
def drive(cluster, tmp_path):
    """Runs a script with `python`, `run` or `submit`, and returns its output and its errors."""

    def drive(how, script, *words, code=0):
        (tmp_path / "model.py").write_text(HEAD + textwrap.dedent(script) + "job.finish()")
        name, line = tmp_path.name, ["model.py"]
        if how != "python":
            line = ["-m", "stencil", how, *line, "--name", name, *["--wait"] * (how != "run"), "--"]
        variables = os.environ | {"STENCIL_CLUSTER": str(cluster.folder), "NAME": name}
        options = {"cwd": tmp_path, "env": variables, "timeout": PATIENCE_S, "text": True}
        done = subprocess.run([sys.executable, *line, *words], capture_output=True, **options)
        assert done.returncode == code, done.stdout + done.stderr
        return done.stdout.strip(), done.stderr

    return drive


LOOKS = {
    "python": "os.path.exists(path)",
    "thread": "len(ThreadPoolExecutor().submit(glob.glob, path + '*').result())",
    "c": "ctypes.CDLL(None).access(path.encode(), 0) == 0",
    "program": "helper.communicate(f'ls {path} 2>&-'.encode())[0]",
}
WRITES = """
is_held = "held" in sys.argv

def dump(u, is_due):
    if is_due:
        while is_held and not os.path.exists(".stencil-looked"):
            time.sleep(0.02)
        time.sleep(0.2)
        np.save("dump.npy", u)

if "program" in sys.argv:
    helper = subprocess.Popen("sh", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
u, path = begin(), "dump.npy"
if "late" in sys.argv:
    job.launch(dump, u, False)
if "saved" in sys.argv:
    job.end_iteration(), job.wait()
    command = sys.executable, "-m", "stencil", "export", job.name, "export"
    subprocess.run(command, capture_output=True)
job.launch((lambda *it: dump(*it)) if is_mended else dump, u, True)
is_found = bool(%s)
open(".stencil-looked", "w").close()
job.wait()
print(is_found)
"""


@pytest.mark.parametrize("how", ["python", "run"])
@pytest.mark.parametrize("look", LOOKS)
def test_any_code_finds_what_a_first_launch_writes(drive, how, look):
    assert drive(how, WRITES % LOOKS[look], look)[0] == "True"


@pytest.mark.parametrize("how", ["python", "run"])
def test_python_finds_a_late_first_write(drive, how):
    assert drive(how, WRITES % LOOKS["python"], "late")[0] == "True"


@pytest.mark.parametrize("how", ["python", "run"])
@pytest.mark.parametrize("look", ["thread", "c", "program"])
def test_other_code_that_races_with_one_is_refused(drive, tmp_path, how, look):
    words = how, WRITES % LOOKS[look], "late", look
    out, errors = drive(*words, "held", code=1)
    assert not out and ("call job.wait()" in errors or "a kernel of its own" in errors)
    (tmp_path / "dump.npy").unlink()
    assert drive(*words, "mended")[0] == "True"


def test_a_retried_job_waits_for_the_late_writer(drive, cluster, tmp_path):
    words = "python", WRITES % LOOKS["c"], "late", "saved", "held"
    assert "stencil retry" in drive(*words, code=1)[1]
    cluster.run("retry", tmp_path.name)
    assert drive(*words)[0] == "True"


def test_a_task_may_not_make_a_flag_that_the_script_polls(drive, tmp_path):
    script = """
    def watch(step):
        if step == 30:
            while not os.path.exists(".stencil-looked"):
                time.sleep(0.02)
            open("STOP", "w").close()

    begin()
    for step in job.steps(60):
        job.launch(watch, step)
        if os.path.exists("STOP"):
            break
    open(".stencil-looked", "w").close()
    job.wait()
    print(step)
    """
    assert "STOP`" in drive("run", script, code=1)[1] and not (tmp_path / "STOP").exists()


def test_it_may_read_versions_that_have_names_of_their_own(drive):
    script = """
    def dump(u, step):
        u += 1
        np.save(f"{step}.npy", u)

    u, total = begin(), 0
    for step in job.steps(4):
        job.launch(dump, write(u), step)
        total += np.load(f"{step}.npy")[0]
        if step == 2:
            die()
    print(total)
    """
    drive("run", script, "die", code=9)
    assert drive("run", script)[0] == "10.0"


def test_a_kernel_may_restore_an_input_for_a_later_driver(drive, tmp_path):
    script = """
    u = begin()
    if not job.is_catching_up:
        np.savetxt("scale", [100])
    job.launch(lambda: np.savetxt("scale", [1], "%d"))
    die()
    job.launch(lambda u: np.copyto(u, np.loadtxt("scale")), write(u))
    print(u.fetch()[0])
    """
    (tmp_path / "scale").write_text("1\n")
    drive("run", script, "die", code=9)
    assert drive("run", script)[0] == "1.0"


def forget_unended_jobs(monkeypatch, tmp_path):
    """A plain script then learns only from its job that it is being run again."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "another cache"))


LOGS = """
log = stencil.scratch(open("steps.log", "a" if is_mended else "w", buffering=1))
open("status", "w").write("begun")
u = begin()
for step in job.steps(6, stencil.State()):
    job.launch(lambda u: None, u)
    job.wait()
    print(step, file=log)
    if step == 1:
        open("status", "w").write("warm")
    if step == 3:
        die()
job.finish()
print(*sorted({*open("steps.log").read().split()}), open("status").read())
"""


def test_a_rerun_cannot_empty_the_log_of_skipped_steps(drive):
    drive("run", LOGS, "die", code=9)
    assert 'open a log with mode "a"' in drive("run", LOGS, code=3)[1]
    assert drive("run", LOGS, "mended")[0] == "0 1 2 3 4 5 warm"


def test_one_that_has_done_so_under_plain_python_is_refused(drive, tmp_path):
    drive("python", LOGS, "die", code=9)
    kept = (tmp_path / "steps.log").read_text()
    assert "steps.log`" in drive("python", LOGS, code=1)[1]
    (tmp_path / "steps.log").write_text(kept)
    assert drive("python", LOGS, "mended")[0] == "0 1 2 3 4 5 warm"


def test_so_is_one_whose_compiled_code_has_replaced_a_file_of_tasks(drive, monkeypatch, tmp_path):
    script = """
    import netCDF4

    def count():
        with netCDF4.Dataset("sum.nc", "w") as file:
            file.total = step + 1

    if not is_mended:
        with netCDF4.Dataset("sum.nc", "w") as file:
            file.total = 0
    begin()
    for step in job.steps(4):
        job.launch(count)
        if step == 2:
            die()
    print(netCDF4.Dataset("sum.nc").total)
    """
    drive("python", script, "die", code=9)
    kept = (tmp_path / "sum.nc").read_bytes()
    assert "may not remove or overwrite" in drive("python", script, code=1)[1]
    assert (tmp_path / "sum.nc").read_bytes() == kept
    forget_unended_jobs(monkeypatch, tmp_path)
    assert "sum.nc`, which holds results" in drive("python", script, code=1)[1]
    (tmp_path / "sum.nc").write_bytes(kept)
    assert drive("python", script, "mended")[0] == "4"


@pytest.mark.parametrize(
    "clear",
    [
        'shutil.rmtree("out", ignore_errors=True)',
        'ctypes.CDLL(None).system(b"rm -rf out")',
        'subprocess.run(["sh", "-c", "find o?t -delete"])',
    ],
)
def test_a_script_that_is_killed_after_its_job_keeps_the_output_and_ends(drive, tmp_path, clear):
    script = f"""
    os.chdir({str(tmp_path)!r})
    {clear}
    with stencil.Job(workers=1) as job:
        u = job.grid((2,), (1,)).field("u", 7.0)
        job.output("out", u).write()
        last = u.fetch()
    if not os.path.exists("killed"):
        shutil.copytree("out", "killed")
        os.kill(os.getpid(), 9)
    print(last, file=open("results", "w"), flush=True)
    """
    drive("submit", script)
    assert (tmp_path / "results").read_text() == "[7. 7.]\n"
    assert [*tmp_path.glob("out/u/c/*")]
    subprocess.run(["diff", "-r", "out/u", "killed/u"], cwd=tmp_path, check=True)


SKIPS = """
%s
u = begin()
for step in job.steps(6, stencil.State()):
    job.launch(lambda u: None, u)
    job.wait()
    if step == 1:
        %s
    if step == 3:
        die()
print(open("now").read())
"""


@pytest.mark.parametrize("how", ["python", "run"])
@pytest.mark.parametrize("link", ["symlink", "link"])
def test_a_restart_point_does_not_write_through_a_link(drive, tmp_path, how, link):
    point = f'os.{link}("%s", "next"); os.replace("next", "now")'
    script = SKIPS % (point % "winter", point % "summer")
    for season in "winter", "summer":
        (tmp_path / season).write_text(season)
    drive(how, script, "die", code=9)
    assert drive(how, script)[0] == "summer"
    assert (tmp_path / "winter").read_text() == "winter"
    assert (tmp_path / "now").is_symlink() == (link == "symlink")


@pytest.mark.parametrize("how", ["python", "run"])
@pytest.mark.parametrize("change", ['open("now", "w").write("warm")', 'os.remove("now")'])
def test_it_leaves_alone_a_file_that_the_set_up_has_not_reset(drive, tmp_path, how, change):
    script = SKIPS % ('os.path.exists("now") or open("now", "w").write("cold")', change)
    drive(how, script, "die", code=9)
    (tmp_path / "now").write_text("edited")
    assert drive(how, script)[0] == "edited"


def test_it_keeps_a_copy_of_one_that_the_set_up_has_written_otherwise(drive, tmp_path):
    script = SKIPS % ('os.system(f"echo {len(sys.argv)} >now")', 'os.system("echo warm >now")')
    drive("python", script, "die", code=9)
    assert "with `stencil run`" in drive("python", script, code=1)[1]
    assert (tmp_path / "now").read_text() == "1\n"
    assert drive("run", script)[0] == "warm"
    assert [it.read_text() for it in tmp_path.glob(".stencil-replaced-*")] == ["1\n"]


@pytest.mark.parametrize("how", ["python", "run"])
def test_no_step_is_skipped_that_changes_a_file_which_stays_open(drive, how):
    script = """
    import netCDF4

    file = stencil.scratch(netCDF4.Dataset("series.nc", "w"))
    file.createDimension("time")
    file.createVariable("x", "i4", "time")
    file.sync()
    begin()
    for step in job.steps(5, stencil.State()):
        file["x"][step] = step
        file.sync()
        if step == 3:
            die()
    file.close()
    print(*netCDF4.Dataset("series.nc")["x"][:])
    """
    assert "while it is open" in drive(how, script, "die", code=9)[1]
    assert drive(how, script)[0] == "0 1 2 3 4"


@pytest.mark.parametrize("how", ["python", "run"])
@pytest.mark.parametrize("state", ["None", "stencil.State()"])
def test_a_rerun_may_read_a_cache_and_the_files_of_earlier_steps(drive, how, state):
    script = f"""
    os.path.exists("cache.npy") or np.save("cache.npy", 2)
    rate = int(np.load("cache.npy"))
    open("count0", "w").write("0")
    u = begin()
    for step in job.steps(5, {state}):
        job.launch(lambda u: None, u)
        np.savetxt(f"count{{step + 1}}", [np.loadtxt(f"count{{step}}") + rate], "%d")
        if step == 3:
            die()
    print(open("count5").read())
    """
    drive(how, script, "die", code=9)
    assert drive(how, script)[0] == "10"


@pytest.mark.parametrize("how", ["python", "run"])
def test_a_rerun_may_make_old_files_anew(drive, tmp_path, how):
    script = """
    import h5py, netCDF4

    u = begin()
    for step in job.steps(5):
        with netCDF4.Dataset("a.nc", "w") as one, h5py.File("b.nc", "w") as other:
            one.step = other["step"] = step
        job.launch(lambda u: None, u)
        if step == 3:
            die()
    print(netCDF4.Dataset("a.nc").step + 1)
    """
    for name in "a.nc", "b.nc":
        netCDF4.Dataset(tmp_path / name, "w").close()
    drive(how, script, "die", code=9)
    assert drive(how, script)[0] == "5"


@pytest.mark.parametrize("look", ["os.system('test -e 0.npy')", "ctypes.CDLL(None).getpid() < 0"])
def test_a_rerun_with_unobserved_code_and_files_of_tasks_needs_stencil_run(drive, look):
    script = f"""
    u = begin()
    for step in job.steps(4):
        job.launch(lambda u, step: np.save(str(step), u), u, step)
        assert not {look}
        if step == 2:
            die()
    print(len(glob.glob("*.npy")))
    """
    drive("python", script, "die", code=9)
    assert "Start the script with `stencil run`" in drive("python", script, code=1)[1]
    assert drive("run", script)[0] == "4"


def test_compiled_code_that_takes_no_path_costs_nothing(drive, cluster, tmp_path):
    script = """
    print(ctypes.CDLL("./twice.so").twice(1))
    u = begin(checkpoint_every=1e6)
    for step in job.steps(4):
        job.launch(lambda u, step: np.save("dump.npy", step) if step else None, u, step)
        job.wait()
    job.finish()
    print(np.load("dump.npy"))
    """

    def build(source):
        line = "cc", "-shared", "-fPIC", "-xc", "-", "-o", "twice.so"
        subprocess.run(line, input=source.encode(), cwd=tmp_path, check=True)

    build('#include <unistd.h>\nint twice(int x) { return access("dump.npy", x); }')
    assert "a kernel of its own" in drive("python", script, code=1)[1]
    build("int twice(int x) { return 2 * x; }")
    assert drive("python", script)[0] == "2\n3"
    assert not cluster.events(tmp_path.name, "checkpoint_saved")


@pytest.mark.parametrize("end", ["u.fetch()[0]", "float(u.max())"])
def test_other_captured_data_is_refused_at_the_wait_that_follows(drive, end):
    script = f"""
    def add(u):
        u += rate[0]

    u, rate = begin(), np.ones(100)
    job.launch(add, write(u))
    rate = np.full(100, float(sys.argv[1]))
    job.launch(add, write(u))
    job.wait()
    print("passed")
    die()
    print({end})
    """
    drive("run", script, "2", "die", code=9)
    out, errors = drive("run", script, "3", code=3)
    assert not out and "`rate` in the kernel `add`" in errors
    assert drive("run", script, "2")[0] == "passed\n3.0"


@pytest.mark.parametrize("start", ["os.system(line)", "ctypes.CDLL(None).system(line.encode())"])
def test_a_rollback_does_not_undo_what_the_drivers_program_has_written(
    own_cluster, tmp_path, start
):
    script = f"""
    line = "echo edited >out; touch .stencil-edited; until [ -e .stencil-go ]; do sleep 0.1; done"
    if "ctypes" in {start!r}:
        ctypes.CDLL(None)
    with stencil.Job(checkpoint_every=1e6) as job:
        u = job.grid((4,), (4,)).field("u")
        job.launch(lambda task: None if task.partition else np.savetxt("out", [1]), stencil.TASK)
        job.wait()
        {start}
        u.fetch()
    """
    (tmp_path / "model.py").write_text(HEAD + textwrap.dedent(script))
    line = "run", "model.py", "--cluster", own_cluster.folder, "--name", "job"
    driver = support.start(*line, cwd=tmp_path)
    wait_for((tmp_path / ".stencil-edited").exists)
    try:
        roll_back(own_cluster, "job")
    finally:
        (tmp_path / ".stencil-go").touch()
    support.finish(driver)
    assert (tmp_path / "out").read_text() == "edited\n"


def test_a_job_whose_last_fetch_no_disk_takes_outlasts_its_killed_script(own_cluster, tmp_path):
    script = """
    os.chdir(sys.argv[1])
    with stencil.Job(workers=1) as job:
        u = job.grid((1024, 2048), (1, 1)).field("u")
        u.map_overlap(lambda u: np.random.default_rng(0).random((1024, 2048)))
        last = u.fetch()
    if not os.path.exists("killed"):
        os.mkdir("killed")
        os.kill(os.getpid(), 9)
    last.tofile("results")
    """
    (tmp_path / "model.py").write_text(HEAD + textwrap.dedent(script))
    stores = [*own_cluster.folder.glob("m*/checkpoints")]
    for store in stores:
        store.rename(store.with_name("away"))
        store.touch()
    own_cluster.run("submit", tmp_path / "model.py", "--name", "job", "--", tmp_path)
    wait_for((tmp_path / "killed").exists)
    assert own_cluster.job("job")["state"] == "running"
    for store in stores:
        store.unlink()
        store.with_name("away").rename(store)
    own_cluster.run("wait", "job")
    assert (np.fromfile(tmp_path / "results") == np.random.default_rng(0).random(2**21)).all()


def test_a_first_fetch_may_follow_the_rewrite_of_a_file(drive, tmp_path):
    """The fetch hashes that file, which the driver's observer must not be asked about."""
    script = """
    u = begin()
    open("count", "w").write("1")
    print(u.fetch().sum())
    """
    (tmp_path / "count").write_text("0")
    assert drive("run", script)[0] == "0.0"
    assert (tmp_path / "count").read_text() == "1"
