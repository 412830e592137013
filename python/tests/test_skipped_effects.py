"""What a skipped step has written is not lost, wherever and however its job goes on."""

import os
import subprocess
import sys
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support import PATIENCE_S, Cluster
from test_driver_files import HEAD, drive  # noqa: F401

import stencil

Drive = Callable[..., tuple[str, str]]

LOOP = """
from pathlib import Path
{}
u, steps = begin(), stencil.scratch([])
for step in job.steps(6, stencil.State()):
    steps.append(step)
    job.launch(lambda u: None, u)
    {}
    if step == 3:
        die()
print("from", steps[0], "found", *sorted({{*map(int, {})}}))
"""
WHOLE = "found 0 1 2 3 4 5"
LINES = "log.close() or open('log').read().split()"
SLOW = """
import threading

def save(step):
    time.sleep(600 if "die" in sys.argv and step == 1 else 0)
    Path(f"{step}.out").touch()

def finish():
    pool.shutdown()
    [it.join() for it in threading.enumerate() if it.name == "saver"]
    return [it[0] for it in glob.glob("*.out")]

pool = stencil.scratch(ThreadPoolExecutor(2))
"""
C_STREAM = """
libc = stencil.scratch(ctypes.CDLL(None))
libc.fopen.restype = ctypes.c_void_p
log = libc.fopen(b"log", b"a")
"""
FORTRAN = """
subroutine note(step) bind(C)
  integer, value :: step
  integer, save :: unit = 0
  character(8) :: text
  write(text, "(i8)") step
  if (unit == 0) open(newunit=unit, file="log", position="append")
  write(unit, *) text
  if (step == 5) close(unit)
end subroutine
"""
FLUSHED = {
    "text": ("log = open('log', 'a')", "print(step, file=log)", LINES),
    "c": (
        C_STREAM,
        "libc.fputs(b'%d ' % step, ctypes.c_void_p(log))",
        "libc.fflush(None) or open('log').read().split()",
    ),
    "fortran": (
        "note = stencil.scratch(ctypes.CDLL('./note.so').note)",
        "note(step)",
        "open('log').read().split()",
    ),
}
WITHHELD = {
    "`saver`": (SLOW, "threading.Thread(None, save, 'saver', [step]).start()", "finish()"),
    "`ThreadPoolExecutor": (SLOW, "pool.submit(save, step)", "finish()"),
    "cannot flush": (
        "import lzma; log = stencil.scratch(lzma.open('log', 'at'))",
        "print(step, file=log)",
        "log.close() or lzma.open('log').read().split()",
    ),
}


def after_the_job(script: str) -> str:
    return script.replace('print("from"', 'job.finish()\nprint("from"')


@pytest.mark.parametrize("how", ["python", "run"])
@pytest.mark.parametrize("kind", FLUSHED)
def test_open_files_are_flushed_and_keep_the_points(
    drive: Drive,  # noqa: F811
    tmp_path: Path,
    how: str,
    kind: str,
) -> None:
    if kind == "fortran":
        (tmp_path / "note.f90").write_text(FORTRAN)
        line = "gfortran", "-shared", "-fPIC", "-o", "note.so", "note.f90"
        subprocess.run(line, cwd=tmp_path, check=True)
    script = after_the_job(LOOP.format(*FLUSHED[kind]))
    assert "must repeat" not in drive(how, script, "die", code=9)[1]
    assert drive(how, script)[0] == f"from 3 {WHOLE}"


def test_printed_lines_are_flushed(drive: Drive, monkeypatch: pytest.MonkeyPatch) -> None:  # noqa: F811
    monkeypatch.delenv("PYTHONUNBUFFERED", raising=False)
    script = LOOP.format("", "print(step)", "[]")
    assert drive("python", script, "die", code=9)[0].split() == [*"012"]
    assert drive("python", script)[0].split()[:3] == [*"345"]


@pytest.mark.parametrize("reason", WITHHELD)
def test_a_step_whose_output_is_unfinished_is_repeated(drive: Drive, reason: str) -> None:  # noqa: F811
    script = after_the_job(LOOP.format(*WITHHELD[reason]))
    errors = drive("run", script, "die", code=9)[1]
    assert drive("run", script)[0].endswith(WHOLE)
    assert reason in errors


APPENDS = after_the_job(
    LOOP.format("", "with open('log', 'a') as log: print(step, file=log)", "open('log')")
)


def test_files_are_synced_before_a_point(cluster: Cluster, tmp_path: Path) -> None:
    script = APPENDS.replace("    with", "    np.save(f'out/{step}', 0)\n    with")
    (tmp_path / "model.py").write_text(HEAD + script)
    (tmp_path / "out").mkdir()
    line = "strace", "-y", "-e", "trace=fsync", "-o", ".stencil-calls", sys.executable, "model.py"
    variables = os.environ | {"STENCIL_CLUSTER": str(cluster.folder), "NAME": tmp_path.name}
    subprocess.run(line, cwd=tmp_path, env=variables, check=True, timeout=PATIENCE_S)
    calls = (tmp_path / ".stencil-calls").read_text()
    assert [calls.count(f"{tmp_path}/{it}>") for it in ("log", "out", "out/2.npy")] == [5, 5, 1]


def test_a_shortened_log_is_refused(drive: Drive, tmp_path: Path) -> None:  # noqa: F811
    drive("run", APPENDS, "die", code=9)
    whole = (tmp_path / "log").read_text()
    os.truncate(tmp_path / "log", 2)
    assert "has 2 bytes, but had 6" in drive("run", APPENDS, code=3)[1]
    (tmp_path / "log").write_text(whole)
    assert drive("run", APPENDS)[0] == f"from 3 {WHOLE}"


def test_a_log_may_be_moved_away(drive: Drive, tmp_path: Path) -> None:  # noqa: F811
    script = APPENDS.replace("open('log')", "[]")
    drive("run", script, "die", code=9)
    (tmp_path / "log").rename(tmp_path / "old")
    drive("run", script)
    assert (tmp_path / "log").read_text().split() == [*"345"]


@pytest.mark.parametrize(("size", "first"), [(1, 3), (9 << 20, 0)])
def test_a_submitted_script_keeps_the_files_of_its_own_folder(
    drive: Drive,  # noqa: F811
    tmp_path: Path,
    size: int,
    first: int,
) -> None:
    """It empties that folder as it dies, so that it is what another machine would have."""
    script = f"""
    os.environ["NAME"] = "{tmp_path.name}"
    log = open("log", "a")
    log.tell() or print("head", file=log)
    u, steps = begin(), stencil.scratch([])
    for step in job.steps(6, stencil.State()):
        steps.append(step)
        job.launch(lambda u: None, u)
        print(step, file=log)
        np.save(str(step), np.zeros(1 if step else {size}, "u1"))
        if step == 3 and not os.path.exists("{tmp_path}/.stencil-died"):
            os.mkdir("{tmp_path}/.stencil-died")
            job.wait()
            with stencil._shipping.files.unobserved():
                os.system("rm log *.npy")
            os.kill(os.getpid(), 9)
    job.finish()
    log.close()
    with open("{tmp_path}/found", "w") as file:
        print(steps[0], len(glob.glob("*.npy")), *open("log").read().split(), file=file)
    """
    drive("submit", script)
    assert (tmp_path / "found").read_text() == f"{first} 6 head 0 1 2 3 4 5\n"


CLEAR = "shutil.rmtree('in', ignore_errors=True); "


def export(cluster: Cluster, folder: Path) -> list[str | Path]:
    """Exports and cancels the job of `folder`, and returns the options that resume it."""
    cluster.run("export", folder.name, folder / "saved")
    cluster.run("cancel", folder.name)
    return ["--resume-from", folder / "saved"]


def go_on(cluster: Cluster, folder: Path, options: list[str | Path], where: Path) -> str:
    where.mkdir(exist_ok=True)
    words = folder / "model.py", "--name", folder.name, *options
    said: str = cluster.run("run", *words, cwd=where, env=os.environ | {"NAME": folder.name})[0]
    return said.strip()


@pytest.mark.parametrize("is_resumed", [False, True])
def test_files_with_relative_paths_follow_to_another_folder(
    drive: Drive,  # noqa: F811
    cluster: Cluster,
    tmp_path: Path,
    is_resumed: bool,
) -> None:
    begin = "log = open('log', 'a'); log.tell() or print('head', file=log)"
    step = "print(step, file=log); np.save(str(step), step)"
    drive("run", LOOP.format(begin, step, "map(np.load, glob.glob('*.npy'))"), "die", code=9)
    options = export(cluster, tmp_path) if is_resumed else []
    assert go_on(cluster, tmp_path, options, tmp_path / "other").endswith(WHOLE)
    assert (tmp_path / "other/log").read_text().split() == ["head", *"012345"]


@pytest.mark.parametrize("clear", [CLEAR, "os.system('rm -rf in'); "])
def test_a_resume_keeps_the_large_results_that_its_set_up_clears(
    drive: Drive,  # noqa: F811
    cluster: Cluster,
    tmp_path: Path,
    clear: str,
) -> None:
    save = "np.save(f'in/{step}', np.full(1 << 15, step))"
    found = "[np.load(it)[0] for it in glob.glob('in/*')]"
    drive("run", LOOP.format(clear + "os.mkdir('in')", save, found), "die", code=9)
    assert go_on(cluster, tmp_path, export(cluster, tmp_path), tmp_path) == f"from 3 {WHOLE}"


@pytest.mark.filterwarnings("error")
def test_jobs_in_a_pool_of_threads_do_not_hold_up_each_others_points() -> None:
    def drive_one(_: int) -> None:
        with stencil.Job(reference=True) as job:
            for _ in job.steps(3, stencil.State()):
                both.wait(PATIENCE_S)

    both = stencil.scratch(threading.Barrier(2))
    with ThreadPoolExecutor(2) as pool:
        assert [*pool.map(drive_one, range(4))] == [None] * 4
