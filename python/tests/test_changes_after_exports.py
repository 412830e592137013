"""A resume takes nothing for the past that the exported job's tasks did after the export."""

from collections.abc import Callable
from pathlib import Path

import pytest
from support import Cluster, wait_for
from test_driver_files import drive  # noqa: F401
from test_skipped_effects import Drive

MODEL = """
from pathlib import Path
def get(name):
    return int(Path(name).read_text())
def put(name, number):
    Path(name).write_text(str(number))
def add(name):
    with open(name, "a") as file:
        file.write("1")
def kernel(u, step):
    {kernel}
u = begin()
for step in job.steps(5, stencil.State()):
    job.wait()
    if f"die{{step}}" in sys.argv:
        os._exit(9)
    {body}
    job.launch(kernel, write(u), step)
print(int(u.fetch()[0]))
"""
TAKE = "if step == 2 and os.path.exists('{0}'): u += get('{0}'); os.rename('{0}', 'used')"
UPDATE = "step >= 2 and put('in', get('in') + 1); u[:] = step >= 2 and get('in')"
LATER = "went on to change after the export"
Run = Callable[..., tuple[str, str]]


@pytest.fixture
def run(drive: Drive, tmp_path: Path) -> Run:  # noqa: F811
    (tmp_path / "in").write_text("7")

    def run(
        kernel: str, *words: str, body: str = "pass", how: str = "run", code: int = 0
    ) -> tuple[str, str]:
        return drive(how, MODEL.format(kernel=kernel, body=body), *words, code=code)

    return run


def go_beyond_export(run: Run, cluster: Cluster, folder: Path, kernel: str, body: str) -> str:
    """Exports the job at step 1, lets it finish, and resumes it. Returns its answer."""
    run(kernel, "die1", body=body, code=9)
    cluster.run("export", folder.name, folder / "export")
    answer = run(kernel, body=body)[0]
    cluster.run("resume", folder / "export")
    return answer


#: A kernel, the driver's part of a step, and a file with what it held at the export.
MISLED = {
    "result": ("step or put('own', 9)\n    " + TAKE.format("own"), "pass", "own", "9"),
    "input": (TAKE.format("in"), "pass", "in", "7"),
    "marker": ("if step > 1 and not os.path.exists('m'): u += 9; put('m', 0)", "pass", "m", None),
    "touched marker": (
        "if step > 1 and not os.path.exists('m'): u += 9; Path('m').touch()",
        "pass",
        "m",
        None,
    ),
    "log": ("if step > 1: add('log'); u += get('log')", "pass", "log", None),
    "log, read later": ("step == 2 and add('l'); u += step == 3 and get('l')", "pass", "l", None),
    "log, read by the script": ("step == 2 and add('l')", "step == 4 and get('l')", "l", None),
    "input of the script": (
        "step == 3 and put('in', 1)",
        "u.upload(u.fetch() + get('in'))",
        "in",
        "7",
    ),
}


@pytest.mark.parametrize("case", MISLED)
def test_a_resume_is_refused_until_the_file_is_put_back(
    run: Run, cluster: Cluster, tmp_path: Path, case: str
) -> None:
    kernel, body, name, text = MISLED[case]
    answer = go_beyond_export(run, cluster, tmp_path, kernel, body)
    assert LATER in run(kernel, body=body, code=3)[1]
    (tmp_path / name).write_text(text) if text else (tmp_path / name).unlink()
    (tmp_path / "used").unlink(missing_ok=True)
    cluster.run("resume", tmp_path / "export")
    assert run(kernel, body=body)[0] == answer


SOUND = """
    put(f"out{step}", step), Path(f"out{step - 2}").unlink(missing_ok=True)
    os.path.exists(f"d{step}") or os.mkdir(f"d{step}")
    os.path.exists(f"d{step}/a"), put(f"d{step}/a", step)
    file = os.open(f"d{step}/b", os.O_RDWR | os.O_CREAT)
    os.write(file, b"1"), os.close(file)
    if step > 1:
        os.path.exists("log"), add("log"), put("in", step)
        u += get("in") + get(f"made{step}")
        os.remove(f"made{step}")
        os.path.exists("cache") or put("cache", step)
        u += get("cache")
"""


def test_what_tasks_only_write_again_is_no_obstacle(
    run: Run, cluster: Cluster, tmp_path: Path
) -> None:
    body = "step > 1 and put(f'made{step}', step); step > 2 and get('in')"
    assert go_beyond_export(run, cluster, tmp_path, SOUND, body) == run(SOUND, body=body)[0]


def test_nor_is_it_to_a_script_that_looks_for_other_files(
    run: Run, cluster: Cluster, tmp_path: Path
) -> None:
    kernel, body = "u += step; put(f'out{step}', step)", "assert not glob.glob('STOP*')"
    assert go_beyond_export(run, cluster, tmp_path, kernel, body) == run(kernel, body=body)[0]


def test_a_file_that_is_only_touched_is_no_obstacle(
    run: Run, cluster: Cluster, tmp_path: Path
) -> None:
    kernel = "u += step; Path(f'{step}.done').touch()"
    assert go_beyond_export(run, cluster, tmp_path, kernel, "pass") == run(kernel)[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Later traces of tasks")
def test_a_file_that_is_only_a_signal_is_not_missed(
    run: Run, cluster: Cluster, tmp_path: Path
) -> None:
    kernel = "if step == 2 and os.path.exists('in'): u += 9; os.remove('in')"
    go_beyond_export(run, cluster, tmp_path, kernel, "pass")
    run(kernel, code=3)


NETCDF = """
    from netCDF4 import Dataset
    from scipy.io import netcdf_file
    def save(file, number):
        with file:
            file.number = number
    def load(file):
        with file:
            return int(file.number)
    def new(name, format="NETCDF3_CLASSIC"):
        return Dataset(name, "w", format=format)
    if step > 1:
        """
COUNT = """try:
            u += load({read}("n.nc"))
        except FileNotFoundError:
            u += 1
        save({write}, int(u[0]))"""


SNAPSHOTS = """u += step
        for format in "CLASSIC", "64BIT_OFFSET", "64BIT_DATA":
            save(new(f"{format}{step}.nc", f"NETCDF3_{format}"), """


def test_netcdf_3_snapshots_are_made_again(run: Run, cluster: Cluster, tmp_path: Path) -> None:
    kernel = f"{NETCDF}{SNAPSHOTS}step)"
    assert go_beyond_export(run, cluster, tmp_path, kernel, "pass") == run(kernel)[0]


HDF5 = """u += step
        import h5py, xarray
        h5py.File(f"{step}.h5", "w").close(), save(new(f"{step}.nc", "NETCDF4"), step)
        xarray.Dataset({"u": step}).to_netcdf(f"x{step}.nc"), save(new("last.nc", "NETCDF4"), step)
        u += load(Dataset(f"{step}.nc"))"""


def test_and_so_are_those_in_hdf5(run: Run, cluster: Cluster, tmp_path: Path) -> None:
    kernel = NETCDF + HDF5
    assert go_beyond_export(run, cluster, tmp_path, kernel, "pass") == run(kernel)[0]


@pytest.mark.parametrize(
    ("read", "write"),
    [
        ("Dataset", "new('n.nc')"),
        ("Dataset", "Dataset('n.nc', 'a', format='NETCDF3_CLASSIC')"),
        ("netcdf_file", "netcdf_file('n.nc', 'w')"),
        ("Dataset", "new('n.nc', 'NETCDF4')"),
        ("Dataset", "Dataset('n.nc', 'a')"),
    ],
)
def test_an_update_of_a_netcdf_file_is_not_repeated(
    run: Run, cluster: Cluster, tmp_path: Path, read: str, write: str
) -> None:
    kernel = NETCDF + COUNT.format(read=read, write=write)
    go_beyond_export(run, cluster, tmp_path, kernel, "pass")
    assert LATER in run(kernel, code=3)[1]


UNHEARD = """
    if step == 2 and os.path.exists(".stencil-driver"):
        os.kill(get(".stencil-driver"), 9), os.remove(".stencil-driver")
    step == 2 and (put("in", get("in") + 1), put(".stencil-done", 1))
"""


def test_an_update_is_known_though_no_driver_has_heard_of_it(
    run: Run, cluster: Cluster, tmp_path: Path
) -> None:
    body = "'leave' in sys.argv and step == 2 and put('.stencil-driver', os.getpid())"
    run(UNHEARD, "die1", body=body, code=9)
    cluster.run("export", tmp_path.name, tmp_path / "export")
    run(UNHEARD, "leave", body=body, how="python", code=-9)
    wait_for((tmp_path / ".stencil-done").exists)
    cluster.run("cancel", tmp_path.name)
    cluster.run("resume", tmp_path / "export")
    assert LATER in run(UNHEARD, body=body, code=3)[1]


def test_a_repeated_update_ends_the_job_at_once(run: Run, cluster: Cluster, tmp_path: Path) -> None:
    go_beyond_export(run, cluster, tmp_path, UPDATE, "pass")
    assert LATER in run(UPDATE, "die4", code=3)[1]


def test_a_second_export_does_not_hide_it(run: Run, cluster: Cluster, tmp_path: Path) -> None:
    go_beyond_export(run, cluster, tmp_path, UPDATE, "pass")
    body = "step == 2 and (job.launch(kernel, write(u), step), job.wait(), os._exit(9))"
    run(UPDATE, body=body, code=9)
    cluster.run("export", tmp_path.name, tmp_path / "second")
    cluster.run("cancel", tmp_path.name)
    cluster.run("resume", tmp_path / "second")
    assert "earlier export" in run(UPDATE, code=3)[1]
