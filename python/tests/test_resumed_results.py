"""A resume keeps what was written before its export, and reads nothing that was written after."""

from collections.abc import Callable
from pathlib import Path

import pytest
from support import Cluster
from test_driver_files import drive  # noqa: F401
from test_skipped_effects import Drive

MODEL = """
from pathlib import Path
import xarray
def add(name, text):
    with open(name, "a") as file:
        print(text, file=file)
UNITS = "days since 2000-01-01"
def times():
    names = sorted(glob.glob("out/*.nc") + glob.glob("out/*.zarr"))
    return [int(t) for it in names for t in xarray.load_dataset(it, decode_times=False).time]
def kernel(u, step):
    {kernel}
{set_up}
u = begin()
{declared}
for step in job.steps(6, {state}):
    job.wait()
    if f"die{{step}}" in sys.argv:
        os._exit(9)
    {body}
    job.launch(kernel, write(u), step)
job.wait()
answer = lambda: print({answer})
answer() if "log" not in {answer!r} else (job.finish(), answer())
"""
CLEAR = "shutil.rmtree('out', ignore_errors=True); os.mkdir('out')"
LOG = {"kernel": "add('log', step)", "answer": "*Path('log').read_text().lstrip('#').split()"}
SNAPSHOTS = {
    "kernel": "Path(f'out/{step}').write_text('a')",
    "answer": "*sorted(os.listdir('out'))",
}
OUTPUTS = {
    name: {
        "declared": f"output = job.output('out/{name}', u, attrs={{'time': {{'units': UNITS}}}})",
        "body": "output.write(step)",
        "answer": "*output.flush() or times()",
    }
    for name in ("u.zarr", "u.nc", "u{year}{month}{day}.nc")
}
UNMENDED = "if not is_mended: "
WIPING = {
    "clear": SNAPSHOTS | {"set_up": UNMENDED + CLEAR},
    "archive": SNAPSHOTS
    | {"set_up": UNMENDED + "os.path.exists('out') and os.rename('out', 'old'); os.mkdir('out')"},
    "header": LOG
    | {"set_up": UNMENDED + "subprocess.run('echo \\\\# >log', shell=True, check=True, env={})"},
    **{name: it | {"set_up": UNMENDED + CLEAR} for name, it in OUTPUTS.items()},
    "rm": OUTPUTS["u.zarr"] | {"set_up": UNMENDED + "os.system('rm -rf out'); os.mkdir('out')"},
}
MAKE = "os.makedirs('out', exist_ok=True)"
SOUND = {
    "ignored errors": SNAPSHOTS | {"set_up": f"shutil.rmtree('out', ignore_errors=True); {MAKE}"},
    "banner": LOG | {"set_up": "add('log', '')"},
    "same bytes": LOG
    | {
        "declared": "job.launch(lambda: Path('grid').write_text('a') and None)",
        "kernel": "add('log', step); Path('grid').write_text('a')",
    },
    "shared log": {
        "declared": "parts = job.grid((8,), (8,)).field('parts')",
        "body": "job.launch(lambda parts, step: add('log', step), parts, step)",
        "answer": "*Path('log').read_text().split()[::8]",
    },
    "removal in a step": LOG
    | {
        "kernel": "add('log', step); add(f'last{step}', step)",
        "body": "if step >= 3: os.remove(f'last{step - 1}')",
    },
}
WHOLE = "0 1 2 3 4 5"
Run = Callable[..., tuple[str, str]]


@pytest.fixture(params=["stencil.State()", "None"])
def run(request: pytest.FixtureRequest, drive: Drive) -> Run:  # noqa: F811
    def run(parts: dict[str, str], *words: str, code: int = 0, how: str = "run") -> tuple[str, str]:
        blank = dict.fromkeys(["kernel", "set_up", "declared", "body"], "pass")
        return drive(how, MODEL.format(state=request.param, **blank | parts), *words, code=code)

    return run


def move_on(cluster: Cluster, folder: Path, meanwhile: Callable[[], object] = tuple) -> None:
    cluster.run("export", folder.name, folder / "export")
    meanwhile()
    cluster.run("cancel", folder.name)
    cluster.run("resume", folder / "export")


with_state = pytest.mark.parametrize("run", ["stencil.State()"], indirect=True)
DENIED = "holds results from before the export"


@pytest.mark.parametrize(
    ("run", "how", "case"),
    [
        *(("stencil.State()", "run", it) for it in WIPING),
        *(("None", "python", it) for it in ("clear", "header", "u.zarr")),
        ("stencil.State()", "python", "header"),
    ],
    indirect=["run"],
)
def test_a_set_up_wipes_none(
    run: Run, cluster: Cluster, tmp_path: Path, how: str, case: str
) -> None:
    run(WIPING[case], "die3", code=9)
    move_on(cluster, tmp_path)
    is_refused = how == "run" and case == "archive"
    assert DENIED in run(WIPING[case], how=how, code=3 if is_refused else 1)[1]
    assert run(WIPING[case], "mended", how=how)[0] == WHOLE


@pytest.mark.parametrize("case", SOUND)
def test_a_sound_script_resumes_twice(
    run: Run, cluster: Cluster, tmp_path: Path, case: str
) -> None:
    for word in "die3", "die4":
        run(SOUND[case], word, code=9)
        move_on(cluster, tmp_path)
        if "removal" in case:
            break
    assert run(SOUND[case])[0] == WHOLE


@with_state
def test_nor_empty_results(run: Run, cluster: Cluster, tmp_path: Path) -> None:
    parts = SOUND["ignored errors"] | {"kernel": "Path(f'out/{step}').touch()"}
    run(parts, "die3", code=9)
    move_on(cluster, tmp_path)
    assert run(parts)[0] == WHOLE


FIRST = "job.launch(kernel, write(u), -1)"
LATEST = "Path('latest').write_text(str(step))"
REWRITTEN = {
    "scratch": {"kernel": f"{LATEST}; u += int(Path('latest').read_text())"},
    "renamed": {"kernel": "Path('new').write_text(str(step)); os.replace('new', 'latest')"},
}
REWRITTEN["hdf5"] = {"kernel": f"{LATEST}; xarray.Dataset({{'u': step}}).to_netcdf('latest.nc')"}
WRITES_FIRST = {"declared": FIRST, "kernel": LATEST, "answer": "Path('latest').read_text()"}


@with_state
@pytest.mark.parametrize("case", REWRITTEN)
def test_a_set_up_launch_writes_what_each_step_does(
    run: Run, cluster: Cluster, tmp_path: Path, case: str
) -> None:
    for word in "die3", "die4":
        run(WRITES_FIRST | REWRITTEN[case], word, code=9)
        move_on(cluster, tmp_path)
    assert run(WRITES_FIRST | REWRITTEN[case])[0] == "5"


@with_state
def test_nor_does_a_launch_of_the_set_up(run: Run, cluster: Cluster, tmp_path: Path) -> None:
    parts = LOG | {"declared": UNMENDED + "job.launch(lambda: open('log', 'w').close())"}
    run(parts, "die3", code=9)
    move_on(cluster, tmp_path)
    assert DENIED in run(parts, code=1)[1]
    cluster.run("resume", tmp_path / "export")
    assert run(parts, "mended")[0] == WHOLE


@with_state
@pytest.mark.parametrize("case", ["clear", "header", "u{year}{month}{day}.nc"])
def test_nor_a_plain_rerun_with_other_arguments(run: Run, case: str) -> None:
    run(WIPING[case], "die3", how="python", code=9)
    run(WIPING[case], how="python", code=1)
    assert run(WIPING[case], "mended", how="python")[0] == WHOLE


@with_state
def test_no_new_job_begins_among_results_that_it_could_not_clear(
    run: Run, cluster: Cluster, tmp_path: Path
) -> None:
    clear = "ctypes.CDLL(None).unlink(b'log'); os.environ['NAME'] += 'b' * os.path.exists('log')"
    run(LOG | {"set_up": clear}, "die3", how="python", code=9)
    assert "stencil cancel" in run(LOG | {"set_up": clear}, "die3", how="python", code=1)[1]
    cluster.run("cancel", tmp_path.name)
    assert run(LOG | {"set_up": clear}, how="python")[0] == WHOLE


def test_a_job_goes_on_without_its_log(run: Run, cluster: Cluster, tmp_path: Path) -> None:
    run(LOG, "die3", code=9)
    move_on(cluster, tmp_path, (tmp_path / "log").unlink)
    assert run(LOG)[0] == "3 4 5"


@with_state
def test_the_drivers_log_is_not_emptied(run: Run, cluster: Cluster, tmp_path: Path) -> None:
    parts = {"set_up": "Path('log').write_text('#')", "body": "add('log', step)", "answer": "0"}
    run(parts, "die3", code=9)
    move_on(cluster, tmp_path)
    assert "may not remove or overwrite" in run(parts, code=3)[1]
    assert (tmp_path / "log").read_text() == "#0\n1\n2\n"


@with_state
def test_a_result_that_no_step_rewrites_stays(run: Run, cluster: Cluster, tmp_path: Path) -> None:
    parts = WRITES_FIRST | {"kernel": f"step < 3 and {LATEST}"}
    run(parts, "die3", code=9)
    move_on(cluster, tmp_path)
    assert run(parts)[0] == "2"


SCRATCH = {
    "set_up": "os.path.exists('out') and shutil.rmtree('out'); os.mkdir('out')",
    "kernel": "np.save('out/u', u + 1); u[...] = np.load('out/u.npy')",
    "answer": "int(u.fetch()[0])",
}


@with_state
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Cleared scratch folder")
def test_a_set_up_clears_its_kernels_scratch(run: Run, cluster: Cluster, tmp_path: Path) -> None:
    run(SCRATCH, "die3", code=9)
    move_on(cluster, tmp_path)
    run(SCRATCH)


@with_state
def test_it_goes_on_once_that_is_moved_away(run: Run, cluster: Cluster, tmp_path: Path) -> None:
    run(SCRATCH, "die3", code=9)
    move_on(cluster, tmp_path)
    assert "move them away" in run(SCRATCH, code=3)[1]
    (tmp_path / "out").rename(tmp_path / "old")
    assert run(SCRATCH)[0] == "6"


@with_state
def test_nor_is_one_that_a_launch_of_the_set_up_writes(
    run: Run, cluster: Cluster, tmp_path: Path
) -> None:
    parts = {
        "set_up": "(out := Path(*['o' * 250] * 12)).mkdir(parents=True, exist_ok=True)",
        "declared": f"job.launch(lambda: (out / 'grid').write_text('a') and None); {FIRST}",
        "kernel": "(out / 'last').write_text(str(step)); "
        "step == 1 and [(out / str(it)).touch() for it in range(400)]",
        "answer": "len(os.listdir(out))",
    }
    run(parts, "die4", code=9)
    move_on(cluster, tmp_path)
    assert run(parts)[0] == "402"


@with_state
def test_the_drivers_file_among_too_many_results_is_none(
    run: Run, cluster: Cluster, tmp_path: Path
) -> None:
    parts = {
        "set_up": "(out := Path(*['o' * 250] * 12)).mkdir(parents=True, exist_ok=True)",
        "kernel": "step or [(out / str(it)).touch() for it in range(400)]",
        "body": "(out / 'status').write_text(str(step)); job.launch(kernel, write(u), 1); "
        "step == 3 and die()",
        "answer": "len(os.listdir(out))",
    }
    run(parts, "die", code=9)
    move_on(cluster, tmp_path)
    assert run(parts)[0] == "401"


@with_state
def test_nor_is_a_draft_that_the_set_up_has_just_made(
    run: Run, cluster: Cluster, tmp_path: Path
) -> None:
    parts = {
        "set_up": "(out := Path(*['o' * 250] * 12)).mkdir(parents=True, exist_ok=True)",
        "declared": "(draft := out / os.urandom(4).hex()).touch(); draft.write_text('a'); "
        "draft.replace(out / 'grid')",
        "kernel": "step or [(out / str(it)).touch() for it in range(400)]",
        "answer": "0",
    }
    run(parts, "die2", code=9)
    move_on(cluster, tmp_path)
    run(parts)
