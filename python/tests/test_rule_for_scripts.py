"""What breaks the rule for files is refused in a script's first run, with every file intact. Its
remedy, and all that keeps the rule, gives plain Python's answer after a rerun and a resume."""

from pathlib import Path

import netCDF4
import pytest
from support import Cluster
from test_driver_files import drive  # noqa: F401
from test_skipped_effects import Drive

MODEL = """
import h5py, netCDF4
from pathlib import Path
def get(name):
    return int(Path(name).read_text())
def put(name, number, mode="w"):
    with open(name, mode) as file:
        print(number, file=file)
def force(u, step):
    u += get(f"rate{{step}}" if is_mended else "rate")
{before}
u, state = begin(), stencil.State(total=0)
for step in job.steps(5, {state}):
    job.wait()
    if f"die{{step}}" in sys.argv:
        os._exit(9)
    {body}
    job.launch(lambda u: None, u)
last = u.fetch()[0]
job.finish()
print(int(state.total + last), {answer})
"""
READ, UPDATED, LOG = "which the job has read", "in place or renames it", "which is a log"
COUNTED = "put(f'rate{step + 1}', n := get(f'rate{step or \"\"}') + 1); state.total += n", "45"
FORCED = "put(f'rate{step}', step); job.launch(force, write(u), step)", "10"
COPY = "shutil.copy('series.nc', name := f'{step}.nc'); "
RECORD = "it = netCDF4.Dataset(name, 'a'); it['x'][len(it['x'])] = 1; state.total += 1; it.close()"
#: The step of a script, the words of its refusal, and the mended step with its answer.
BREACHES = {
    "counter": ("put('rate', get('rate') + 1)", READ, COUNTED),
    "replaced later": ("put('rate', 0) if step == 3 else get('rate')", READ, COUNTED),
    "ignored": ("get('rate')\n    try: os.remove('rate')\n    except OSError: pass", READ, COUNTED),
    "in place": ("put('rate', 1, 'r+')", UPDATED, COUNTED),
    "hdf5": ("h5py.File('series.nc', 'a').attrs['n'] = step", UPDATED, COUNTED),
    "input": ("job.launch(force, write(u), step); job.wait(); put('rate', 0)", READ, FORCED),
    "log": ("put('log', 1, 'a'); Path('log').read_text()", LOG, COUNTED),
    "log of tasks": ("job.launch(lambda: put('log', 1, 'a')); get('log')", LOG, COUNTED),
    "file of tasks": (
        "job.launch(lambda step: put('now', step), step); get('now')",
        READ,
        (
            "job.launch(lambda it: put(f'now{it}', it), step); state.total += get(f'now{step}')",
            "10",
        ),
    ),
    "listing": (
        "job.launch(lambda it: put(f'a{it}', 0), step); os.listdir()",
        "the job has listed",
        COUNTED,
    ),
    "question": (
        "job.launch(lambda it: put(f'a{it}', 0), step); os.path.exists('a3')",
        "or looked for",
        COUNTED,
    ),
    "record": (f"name = 'series.nc'; {RECORD}", READ, (COPY + RECORD, "5")),
    "program": ("os.system('sed -i s/6/8/ rate')", READ, COUNTED),
}
UNSEEN = [("python", "record"), ("python", "program")]


def script(body: str, before: str = "", answer: str = "", state: str = "state") -> str:
    return MODEL.format(body=body, before=before, answer=answer, state=state)


@pytest.fixture(autouse=True)
def inputs(tmp_path: Path) -> dict[Path, bytes]:
    (tmp_path / "rate").write_text("6\n")
    with netCDF4.Dataset(tmp_path / "series.nc", "w") as file:
        file.createVariable("x", "i4", [file.createDimension("time").name])
    return {it: it.read_bytes() for it in (tmp_path / "rate", tmp_path / "series.nc")}


def survive(drive: Drive, cluster: Cluster, folder: Path, *words: str) -> str:  # noqa: F811
    """Runs a script again, and resumes it from an export that it has long passed."""
    drive(*words, "die1", code=9)
    cluster.run("export", folder.name, folder / "export")
    answer = drive(*words)[0]
    cluster.run("resume", folder / "export")
    assert drive(*words)[0] == answer
    return answer


@pytest.mark.parametrize(
    ("how", "case"), [(a, b) for a in ("python", "run") for b in BREACHES if (a, b) not in UNSEEN]
)
def test_a_breach_is_refused_before_any_harm(
    drive: Drive,  # noqa: F811
    inputs: dict[Path, bytes],
    how: str,
    case: str,
) -> None:
    body, words, _ = BREACHES[case]
    is_plain_error = case in ("record", "file of tasks", "listing", "question")
    out, errors = drive(how, script(body), code=3 if how == "run" and not is_plain_error else 1)
    assert words in errors and not out
    assert {it: it.read_bytes() for it in inputs} == inputs


@pytest.mark.parametrize(("body", "answer"), sorted({it[2] for it in BREACHES.values()}))
def test_its_remedy_is_repeated_exactly(
    drive: Drive,  # noqa: F811
    cluster: Cluster,
    tmp_path: Path,
    body: str,
    answer: str,
) -> None:
    assert survive(drive, cluster, tmp_path, "run", script(body), "mended") == answer


def test_plain_python_refuses_netcdf_just_after_its_first_update(
    drive: Drive,  # noqa: F811
    tmp_path: Path,
) -> None:
    assert UPDATED in drive("python", script(BREACHES["record"][0]), code=1)[1]
    assert len(netCDF4.Dataset(tmp_path / "series.nc")["x"]) == 1


@pytest.mark.parametrize("how", ["python", "run"])
@pytest.mark.parametrize(
    ("before", "body", "words"),
    [
        ("put('rate', get('rate') + 1)", "pass", READ),
        ("os.rename('rate', 'old'); put('rate', 1)", "get('old')", UPDATED),
        (
            "shutil.copy('series.nc', 'a.nc'); it = netCDF4.Dataset('a.nc', 'a')",
            "it.n = 1",
            UPDATED,
        ),
    ],
    ids=["counter", "moved", "kept open"],
)
def test_what_comes_before_the_job_counts(
    drive: Drive,  # noqa: F811
    how: str,
    before: str,
    body: str,
    words: str,
) -> None:
    body += "; it.sync()" * ("it" in before)
    assert words in drive(how, script(body, before), code=1 + 2 * (how == "run"))[1]


ORDINARY = """
    figure = matplotlib.figure.Figure((1, 1))
    figure.text(0, 0, str(step)), figure.savefig("latest.png"), figure.savefig(f"out/{step}.png")
    np.savez("draft.npz", step=step), os.replace("draft.npz", "latest.npz")
    data = xarray.Dataset({"u": ("x", [step])})
    data.to_netcdf("latest.nc"), data.rename(u="v").to_netcdf("latest.nc", mode="a")
    data.to_zarr("latest.zarr", mode="w", consolidated=False)
    logging.warning(step), put("log", step, "a+")
    put("in", step), os.system("cat in rate | paste -s -d+ >sum")
    state.total += eval(Path("sum").read_text())
    job.launch(lambda step: put(f"out/dump{step}", step), step)
    step > 1 and os.remove(f"out/dump{step - 2}")
""".strip()


@pytest.mark.parametrize("state", ["state", "None"])
def test_logs_dumps_and_pictures_are_written_as_ever(
    drive: Drive,  # noqa: F811
    cluster: Cluster,
    tmp_path: Path,
    state: str,
) -> None:
    before = "import logging, matplotlib.figure, xarray; os.makedirs('out', exist_ok=True)\n"
    before += "logging.basicConfig(filename='run.log', format='%(message)s')"
    logs = "*[''.join(sorted({*open(it).read().split()})) for it in ('log', 'run.log')]"
    answer = f"{logs}, len(os.listdir('out')), np.load('latest.npz')['step']"
    text = script(ORDINARY, before, answer, state)
    assert drive("python", text)[0] == "40 01234 01234 7 4"
    drive("run", text, "die3", code=9)
    assert drive("run", text)[0] == "40 01234 01234 7 4"


@pytest.mark.parametrize("make", ["put('mark', 0)", "Path('mark').touch()"])
def test_a_resumed_task_misses_what_was_made_after_the_export(
    drive: Drive,  # noqa: F811
    cluster: Cluster,
    tmp_path: Path,
    make: str,
) -> None:
    before = f"""
def kernel(u, step):
    if step > 2 and not os.path.exists("mark"):
        u += 100
        {make}
    u += step == 2 and os.path.exists("late") or os.path.exists("early")
    step in (0, 4) and Path("late" if step else "early").touch(exist_ok=False)
"""
    text = script("job.launch(kernel, write(u), step)", before)
    assert survive(drive, cluster, tmp_path, "run", text) == "104"


def test_so_does_a_retried_one_whose_launch_comes_later(
    drive: Drive,  # noqa: F811
    cluster: Cluster,
    tmp_path: Path,
) -> None:
    before = """
def kernel(step):
    open(f"made{step}", "x").close()
def fail(step):
    assert step != 2 or os.path.exists(".stencil-mended")
"""
    body = """if step == 2 and not is_mended:
        subprocess.run([sys.executable, "-m", "stencil", "export", job.name, ".stencil-export"])
    step == 2 and is_mended and u.fetch()
    for loop in job.repeat(1):
        job.launch(kernel, step), job.launch(fail, step)
        loop.until(u.max() >= 0)"""
    drive("run", script(body, before), code=1)
    assert (tmp_path / "made2").exists()
    (tmp_path / ".stencil-mended").touch()
    cluster.run("retry", tmp_path.name)
    assert drive("run", script(body, before), "mended")[0] == "0"
