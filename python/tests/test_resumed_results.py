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
def kernel(u, step):
    {kernel}
{set_up}
if "early" in sys.argv:
    os._exit(9)
assert "fails" not in sys.argv
u, total = begin(), 0
{declared}
for step in job.steps(6, {state}):
    job.wait()
    if f"die{{step}}" in sys.argv:
        os._exit(9)
    {body}
    job.launch(kernel, write(u), step)
job.wait()
print({answer})
"""
CLEAR = "shutil.rmtree('out', ignore_errors=True); os.mkdir('out')"
LOG = {"kernel": "add('log', step)", "answer": "*Path('log').read_text().lstrip('#').split()"}
SNAPSHOTS = {
    "kernel": "Path(f'out/{step}').write_text('a')",
    "answer": "*sorted(os.listdir('out'))",
}
KEPT = {
    "clear": SNAPSHOTS | {"set_up": CLEAR},
    "header": LOG | {"set_up": "os.system('echo \\\\# >log')"},
    "records": {
        "declared": "Path('series').write_text('-' * 6)",
        "kernel": "os.pwrite(f := os.open('series', os.O_WRONLY), b'%d' % step, step); os.close(f)",
        "answer": "*Path('series').read_text()",
    },
    **{
        name: {
            "set_up": CLEAR,
            "declared": f"output = job.output('out/{name}', u)",
            "body": "output.write(step)",
            "answer": f"*output.flush() or xarray.load_dataset('out/{name}').time.data.astype(int)",
        }
        for name in ("u.zarr", "u.nc")
    },
}
Run = Callable[..., tuple[str, str]]


@pytest.fixture(params=["stencil.State()", "None"])
def run(request: pytest.FixtureRequest, drive: Drive) -> Run:  # noqa: F811
    def run(parts: dict[str, str], *words: str, code: int = 0) -> tuple[str, str]:
        blank = dict.fromkeys(["kernel", "set_up", "declared", "body"], "pass")
        return drive("run", MODEL.format(state=request.param, **blank | parts), *words, code=code)

    return run


def move_on(cluster: Cluster, folder: Path, meanwhile: Callable[[], object] = tuple) -> None:
    cluster.run("export", folder.name, folder / "export")
    meanwhile()
    cluster.run("cancel", folder.name)
    cluster.run("resume", folder / "export")


@pytest.mark.parametrize("case", KEPT)
def test_a_set_up_wipes_none(run: Run, cluster: Cluster, tmp_path: Path, case: str) -> None:
    run(KEPT[case], "die3", code=9)
    move_on(cluster, tmp_path)
    assert run(KEPT[case])[0] == "0 1 2 3 4 5"


def test_nor_one_that_dies_or_resumes_again(run: Run, cluster: Cluster, tmp_path: Path) -> None:
    run(KEPT["clear"], "die2", code=9)
    move_on(cluster, tmp_path)
    run(KEPT["clear"], "fails", code=1)
    assert len([*tmp_path.glob("out/*")]) == 2
    run(KEPT["clear"], "early", code=9)
    run(KEPT["clear"], "die4", code=9)
    move_on(cluster, tmp_path)
    assert run(KEPT["clear"])[0] == "0 1 2 3 4 5"


def test_a_job_goes_on_without_its_log(run: Run, cluster: Cluster, tmp_path: Path) -> None:
    run(LOG, "die3", code=9)
    move_on(cluster, tmp_path, (tmp_path / "log").unlink)
    assert run(LOG)[0] == "3 4 5"


@pytest.mark.parametrize("run", ["stencil.State()"], indirect=True)
def test_the_drivers_log_is_not_emptied(run: Run, cluster: Cluster, tmp_path: Path) -> None:
    parts = {"set_up": "Path('log').write_text('#')", "body": "add('log', step)", "answer": "0"}
    run(parts, "die3", code=9)
    move_on(cluster, tmp_path)
    assert "may not remove or overwrite" in run(parts, code=3)[1]
    assert (tmp_path / "log").read_text() == "#0\n1\n2\n"


LATER = {
    "overwritten": {
        "kernel": "Path('log').write_text(str(step))",
        "body": "step and Path('log').read_text()",
        "answer": "0",
    },
    "log": LOG,
    "kernel's log": {"kernel": "add('log', step); step == 5 and np.loadtxt('log')", "answer": "0"},
}


@pytest.mark.parametrize("case", LATER)
def test_a_later_version_is_not_read(run: Run, cluster: Cluster, tmp_path: Path, case: str) -> None:
    run(LATER[case], "die2", code=9)
    move_on(cluster, tmp_path, lambda: run(LATER[case] | {"body": "pass"}, "die4", code=9))
    errors = run(LATER[case], code=1 if "kernel" in case else 3)[1]
    assert "log`, which " + ("holds some lines twice" if "log" in case else "tasks wrote") in errors


@pytest.mark.parametrize("run", ["stencil.State()"], indirect=True)
def test_a_set_up_may_cut_a_log_back(run: Run, cluster: Cluster, tmp_path: Path) -> None:
    run(LOG, "die2", code=9)
    move_on(cluster, tmp_path, lambda: run(LOG, "die4", code=9))
    cuts = {"set_up": "Path('log').write_text(Path('log').read_text()[:4])"}
    assert run(LOG | cuts)[0] == "0 1 2 3 4 5"
