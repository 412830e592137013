"""`stencil run` and `stencil submit`, as a person meets them."""

import os
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import pytest
import xarray
from support import HERE, finish, is_running, run, start, state, wait_for

import stencil

KERNELS = f"stencil.build({str(HERE / 'kernels.c')!r}, {str(HERE / 'kernels.f90')!r})"


@pytest.fixture
def script(tmp_path):
    """Writes a driver whose job has two partitions and these lines."""

    def write(*lines):
        head = ["import sys, time, stencil", "with stencil.Job() as job:"]
        body = ["u = job.grid((4,), (2,)).field('u')", *lines]
        (tmp_path / "driver.py").write_text("\n".join(head + [f"    {line}" for line in body]))
        return tmp_path / "driver.py"

    return write


def test_what_kernels_print_reaches_the_user(script, where):
    driver = script(
        f"library = {KERNELS}",
        "job.launch(lambda: print('hello from', 'Python', end=''))",
        "job.launch(library.c_print)",
        "job.launch(library.f_print)",
    )
    printed = "".join(run("run", driver, *where))
    assert "[<lambda>, partition 1, iteration 0] hello from Python" in printed
    assert printed.count("hello from C") == printed.count("hello from Fortran") == 2


@pytest.mark.parametrize(
    ("line", "code", "phrase"),
    [
        ("print(sys.argv[1:], file=sys.stderr)", 0, "['--years', '3']"),
        ("job.launch(lambda: 1 / 0)", 1, "error: kernel `<lambda>`"),
        ("u.upload([1, 2])", 2, 'driver.py", line 4'),
        ("raise KeyError('mine')", 1, "KeyError: 'mine'"),
        ("sys.exit(7)", 7, ""),
    ],
)
def test_exit_codes(script, where, line, code, phrase):
    _, errors = run("run", script(line), *where, "--", "--years", "3", code=code)
    assert phrase in errors and "_driver/run.py" not in errors


ENDINGS = {
    "in the block": ("with stencil.Job() as job:\n job.graph(1); 1 / 0", 1),
    "after the block": ("with stencil.Job() as job:\n job.graph(1)\ntime.sleep(0.3); 1 / 0", 1),
    "no block": ("job = stencil.Job(); job.graph(1); 1 / 0", 1),
    "no block, in a kernel": ("job = stencil.Job(); job.graph(1); job.launch(lambda: 1 / 0)", 1),
    "no block, no failure": ("job = stencil.Job(); job.graph(1); job.launch(lambda: None)", 0),
}


@pytest.mark.parametrize(("text", "code"), ENDINGS.values(), ids=ENDINGS)
def test_a_scripts_failure_is_the_commands(cluster, tmp_path, text, code):
    driver = tmp_path / "ending.py"
    driver.write_text(f"import time, stencil\n{text}\n")
    there = {**os.environ, "STENCIL_CLUSTER": str(cluster.folder)}
    plain = subprocess.run([sys.executable, driver], env=there, capture_output=True, text=True)
    assert plain.returncode == code, plain.stderr
    errors = [plain.stderr]
    for words in (["run", driver], ["submit", driver, "--wait"], ["wait", "ending"]):
        errors.append(cluster.run(*words, code=code)[1])
    assert all(("ZeroDivisionError" in each) == bool(code) for each in errors)


def test_the_installed_command(script):
    installed = Path(sys.executable).with_name("stencil")
    subprocess.run([installed, "run", script("job.launch(print)"), "--reference"], check=True)


def test_a_python_without_the_package(script):
    bare = {**os.environ, "STENCIL_PYTHON": "/bin/false"}
    assert "pip install ." in run("run", script(), "--reference", env=bare, code=2)[1]
    assert "cannot read" in run("run", "absent.py", "--reference", code=2)[1]


def test_workers_without_the_package(script):
    driver = script("job.launch(print)")
    driver.write_text(
        "import os\nos.environ['STENCIL_PYTHON'] = '/bin/false'\n" + driver.read_text()
    )
    assert "`/bin/false` cannot run Python kernels" in run("run", driver, "--reference", code=1)[1]


@pytest.mark.parametrize("busy", ["job.launch(lambda: time.sleep(0.01))", "time.sleep(1000)"])
def test_ctrl_c_cancels_the_job(script, cluster, busy):
    driver = script("print(job.name, flush=True)", f"for _ in job.steps(): {busy}")
    process = start("run", driver, "--cluster", cluster.folder)
    name = process.stdout.readline().strip()
    if busy.startswith("time.sleep"):
        # Python sleeps through a signal that comes just as it enters `sleep`.
        wait_for(lambda: state(process.pid) == "S")
    process.send_signal(signal.SIGINT)
    assert "Traceback" not in finish(process, 130)[1]
    assert cluster.job(name)["state"] == "cancelled"


def test_the_thread_that_starts_with_a_job_cannot_take_ctrl_c(cluster):
    def is_deaf(thread):
        mask = int((thread / "status").read_text().split("SigBlk:")[1].split()[0], 16)
        return mask >> (signal.SIGINT - 1) & 1

    threads = Path("/proc/self/task")
    before = set(threads.iterdir())
    with stencil.Job(cluster=cluster.folder):
        new = set(threads.iterdir()) - before
        # Until a thread has run, it blocks every signal.
        wait_for(lambda: all(state(thread.name) == "S" for thread in new))
        assert any(map(is_deaf, new)) and not is_deaf(threads / str(os.getpid()))


def test_a_cancelled_job_frees_cores_that_python_kernels_were_stuck_on(
    script, own_cluster, tmp_path
):
    stuck = script(f"job.launch(lambda: (open('{tmp_path}/.stencil-go', 'w'), time.sleep(1000)))")
    process = start("run", stuck, "--cluster", own_cluster.folder)
    wait_for((tmp_path / ".stencil-go").exists)
    process.send_signal(signal.SIGINT)
    finish(process, 130)
    own_cluster.run("run", script("job.graph(40)", "job.launch(lambda: None)"))


@pytest.mark.parametrize("kernel", [f"{KERNELS}.hangs", "lambda: (print(), time.sleep(1000))"])
def test_ctrl_c_ends_a_reference_run_whose_kernel_hangs(script, kernel):
    process = start("run", script(f"job.launch({kernel})"), "--reference")
    process.stdout.readline()
    process.send_signal(signal.SIGINT)
    finish(process, 130)


def test_submit_writes_output_where_it_was_submitted(script, cluster, tmp_path):
    driver = script("job.output('out.zarr', u).write()", "print('all', sys.argv[1])")
    cluster.run("submit", driver, "--name", "sent", "--wait", "--", "done", cwd=tmp_path)
    assert (tmp_path / "out.zarr/u/c/0/0").exists()
    assert xarray.open_zarr(tmp_path / "out.zarr", chunks=None).u.values.tolist() == [[0] * 4]
    wait_for(lambda: "all done" in cluster.run("logs", "sent")[0])


@pytest.mark.parametrize("is_relative", [False, True])
def test_or_where_the_script_has_gone(script, cluster, tmp_path, is_relative):
    case, start = tmp_path / "case", tmp_path / "start"
    start.mkdir()
    go = "import os; os.makedirs(sys.argv[1], exist_ok=True); os.chdir(sys.argv[1])"
    driver = script(go, "job.output('out.zarr', u).write()")
    line = "--name", f"gone-{is_relative}", "--wait", "--", "../case" if is_relative else case
    cluster.run("submit", driver, *line, cwd=start)
    assert [*tmp_path.rglob("out.zarr")] == [case / "out.zarr"]


def test_submit_keeps_a_script_beside_its_modules(script, cluster, tmp_path):
    model = tmp_path / "here/model"
    model.mkdir(parents=True)
    script("import near, far").rename(model / "driver.py")
    (model / "near.py").touch()
    (tmp_path / "far.py").touch()
    files = ["--file", "model/near.py", "--file", "../far.py"]
    cluster.run("submit", "model/driver.py", *files, "--wait", cwd=model.parent)


def test_submit_refuses_two_files_that_would_land_in_one_place(script, cluster, tmp_path):
    driver, other = script(), tmp_path / "other"
    other.mkdir()
    (other / driver.name).write_text("print('another')")
    _, errors = cluster.run("submit", driver, "--file", other / driver.name, code=2)
    assert "both" in errors
    cluster.run("submit", driver, "--file", driver, "--name", "twice", "--wait")


@pytest.mark.parametrize("end", ["cancel", "kill", "kill its process"])
def test_a_program_that_a_kernel_waits_for_ends_with_its_task(script, own_cluster, tmp_path, end):
    # A file with any other name appears only when its task ends.
    once = f"cd {tmp_path}; mkdir .stencil-once"
    command = f"{once} && echo $$ >.stencil-new && mv .stencil-new .stencil-pid && exec sleep 300"
    process = start(
        "run",
        script(f"job.launch(lambda: __import__('os').system({command!r}) and None)"),
        *("--cluster", own_cluster.folder),
    )
    wait_for((tmp_path / ".stencil-pid").exists)
    program = int((tmp_path / ".stencil-pid").read_text())
    try:
        if end == "cancel":
            process.send_signal(signal.SIGINT)
        for worker in own_cluster.pids("worker") if end == "kill" else ():
            os.kill(worker, signal.SIGKILL)
        if end == "kill its process":
            os.kill(os.getpgid(program), signal.SIGKILL)
        finish(process, 130 if end == "cancel" else 0)
        wait_for(lambda: not is_running(program))
    finally:
        if is_running(program):
            os.kill(program, signal.SIGKILL)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=lambda fault: fault.name)
def test_what_kernels_print_during_a_failover_reaches_the_user(script, own_cluster, fault):
    talk = "lambda u, task: time.sleep(0.05) or print(f'step {task.iteration}.')"
    model = script(
        "for step in job.steps(150):", f"    job.launch({talk}, stencil.write(u), stencil.TASK)"
    )
    where = ["--cluster", own_cluster.folder]
    driver = start("run", model, "--name", "sea", *where)
    wait_for(lambda: own_cluster.job("sea") and "step 20." in own_cluster.run("logs", "sea")[0])
    (leader,) = wait_for(lambda: own_cluster.pids("controller", leader=True))
    os.kill(leader, fault)
    try:
        printed = "".join(finish(driver))
    finally:
        with suppress(ProcessLookupError):
            os.kill(leader, signal.SIGKILL)
    assert [step for step in range(150) if printed.count(f"step {step}.") < 2] == []


def test_a_driver_that_was_away_is_shown_a_long_backlog_of_prints(script, own_cluster):
    talk = "lambda u, task: time.sleep(0.02) or print(f'step {task.iteration}.')"
    model = script(
        "for step in job.steps(350):", f"    job.launch({talk}, stencil.write(u), stencil.TASK)"
    )
    driver = start("run", model, "--name", "sea", "--cluster", own_cluster.folder)
    wait_for(lambda: own_cluster.job("sea") and "step 20." in own_cluster.run("logs", "sea")[0])
    driver.send_signal(signal.SIGSTOP)
    try:
        time.sleep(5)
    finally:
        driver.send_signal(signal.SIGCONT)
    printed = "".join(finish(driver))
    assert [step for step in range(350) if printed.count(f"step {step}.") < 2] == []
