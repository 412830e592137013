"""A rerun finds the driver's files as its earlier run did, and no later version is lost."""

import re
from pathlib import Path

import numpy as np
import pytest
from support import Cluster
from test_driver_files import drive  # noqa: F401
from test_skipped_effects import NETCDF, Drive

LOOP = """
from pathlib import Path

def count():
    Path("count").write_text(str((found := int(Path("count").read_text())) + 1))
    return found
{before}
u = begin()
for step in job.steps(6, {state}):
    job.launch(lambda u: None, u)
    {body}
    if f"stop{{step}}" in sys.argv:
        os._exit(9)
    if step == 3:
        die()
job.finish()
print({answer})
"""
STATE = "stencil.State()"
COUNTS = {"before": "", "body": "assert count() == step", "answer": "open('count').read()"}
both_ways = pytest.mark.parametrize("how", ["python", "run"])
both_loops = pytest.mark.parametrize("state", ["None", STATE])


@pytest.fixture(autouse=True)
def counter(tmp_path: Path) -> Path:
    (tmp_path / "count").write_text("0")
    return tmp_path / "count"


RECORD = "file['x'][len(file['x'])] = step"
RECORDS = "*netCDF4.Dataset('a.nc')['x'][:]"
ROWS = "*open('rows').read().split()"
CASES = {
    "counter": ("count()", "assert count() == step + 1", "*range(count() - 1)"),
    "new counter": (
        "",
        "it = Path('new'); it.write_text(f'{it.read_text() if it.exists() else str()} {step}')",
        "open('new').read()",
    ),
    "open dataset": (NETCDF, f"{RECORD}; file.sync()", "*file['x'][:]"),
    "closed dataset": (
        NETCDF + "file.close()",
        f"with netCDF4.Dataset('a.nc', 'a') as file: assert len(file['x']) == step; {RECORD}",
        RECORDS,
    ),
    "open rows": ("rows = open('rows', 'a', 1)", "print(step, file=rows)", ROWS),
    "closed rows": ("", "with open('rows', 'a') as rows: print(step, file=rows)", ROWS),
}


@both_ways
@both_loops
@pytest.mark.parametrize("case", CASES)
def test_its_files_end_as_after_an_unbroken_run(
    drive: Drive,  # noqa: F811
    how: str,
    state: str,
    case: str,
) -> None:
    before, body, answer = CASES[case]
    script = LOOP.format(before=before, state=state, body=body, answer=answer)
    drive(how, script, "die", code=9)
    # Before its job opens, a plain script is known only by its command line.
    drive(how, script.replace("  die()", "  os._exit(9)"), "die", code=9)
    assert drive(how, script.replace("  die()", "  pass"), "die")[0] == "0 1 2 3 4 5"


@both_ways
def test_an_edit_stays_in_place(drive: Drive, counter: Path, how: str) -> None:  # noqa: F811
    script = LOOP.format(state=None, **COUNTS)
    drive(how, script, "die", code=9)
    counter.write_text("70")
    careless = script.replace("assert ", "")
    assert "count`, which its earlier" in drive(how, careless, code=1 + 2 * (how == "run"))[1]
    assert counter.read_text() == "70"


@pytest.mark.parametrize("end", ["refused", "killed", "cancelled"])
def test_the_later_version_returns_if_the_rerun_does_not_get_there(
    drive: Drive,  # noqa: F811
    cluster: Cluster,
    counter: Path,
    end: str,
) -> None:
    script = LOOP.format(state=None, **COUNTS)
    drive("run", script, "die", code=9)
    if end == "refused":
        drive("run", script.replace("== step", "== step; u.fetch()"), code=3)
    else:
        drive("run", script, "stop1", code=9)
        if end == "cancelled":
            cluster.run("cancel", counter.parent.name)
        drive("run", script.replace("assert count() == step", "pass"))
    assert counter.read_text() == "4"


def test_and_if_it_only_reads_the_file(drive: Drive) -> None:  # noqa: F811
    script = LOOP.format(state=None, **COUNTS)
    drive("run", script, "die", code=9)
    assert drive("run", script.replace("count() == step", "np.loadtxt('count') == 0"))[0] == "4"


def test_one_that_it_writes_otherwise_is_kept(drive: Drive) -> None:  # noqa: F811
    script = LOOP.format(state=None, **COUNTS | {"body": "count()"})
    drive("run", script, "die", code=9)
    out, errors = drive("run", script.replace(" + 1)", " + 10)"))
    kept = Path(re.findall("`(.*?)` is an earlier run's", errors)[0])
    assert (out, kept.read_text()) == ("60", "4")
    kept.unlink()
    kept.parent.rmdir()


@pytest.mark.parametrize("case", ["open dataset", "open rows"])
@pytest.mark.parametrize("is_new", [False, True])
def test_what_a_script_does_not_repeat_stays(drive: Drive, case: str, is_new: bool) -> None:  # noqa: F811
    before, body, answer = CASES[case]
    plain = LOOP.format(before=before, state=None, body=body, answer=answer)
    guarded = plain.replace(body, f"if not job.is_catching_up and step > last: {body}")
    drive("run", plain if is_new else "last = -1" + guarded, "die", code=9)
    if is_new and "dataset" in case:
        assert "run the script again" in drive("run", "last = 3" + guarded, code=3)[1]
    assert drive("run", "last = 3" + guarded)[0] == "0 1 2 3 4 5"


@both_ways
def test_a_seed_is_not_drawn_again(drive: Drive, how: str) -> None:  # noqa: F811
    body = """if not os.path.exists("seed.nc"):
        netCDF4.Dataset("seed.nc", "w").close()
        with netCDF4.Dataset("seed.nc", "a") as file:
            file.seed = os.getpid()
    with netCDF4.Dataset("seed.nc") as file:
        job.launch(lambda seed: None, int(file.seed))"""
    script = LOOP.format(before="import netCDF4", state=None, body=body, answer="step")
    drive(how, script, "die", code=9)
    assert drive(how, script)[0] == "5"


def test_copies_do_not_pile_up(drive: Drive, cluster: Cluster, tmp_path: Path) -> None:  # noqa: F811
    body = "np.save('a', np.load('a.npy') + 1); job.wait()"
    script = LOOP.format(before="", state=STATE, body=body, answer="np.load('a.npy').max()")
    np.save(tmp_path / "a", np.zeros(1 << 21))
    stores = Path(cluster.folder, "trails")
    others = {*stores.glob("*.stores/*")}
    drive("run", script.replace("steps(6", "steps(14"), "stop12", code=9)
    (store,) = (it.resolve() for it in {*stores.glob("*.stores/*")} - others)
    assert 2 <= len([*store.glob("*/copy-*")]) <= 7
    assert drive("run", script.replace("steps(6", "steps(14"))[0] == "14.0"
    assert not store.exists()


def test_the_rerun_of_a_finished_job_writes_its_answer_again(drive: Drive, tmp_path: Path) -> None:  # noqa: F811
    script = f"""
    os.chdir({str(tmp_path)!r})
    with stencil.Job(workers=1) as job:
        u = job.grid((2,), (1,)).field("u", 7.0)
        with open("answer", "w") as file:
            print(u.fetch(), file=file)
    if not os.path.exists(".stencil-killed"):
        os.mkdir(".stencil-killed")
        os.kill(os.getpid(), 9)
    """
    drive("submit", script)
    assert (tmp_path / "answer").read_text() == "[7. 7.]\n"
