"""A resume takes nothing for the past that the exported job's tasks did after the export."""

from collections.abc import Callable
from pathlib import Path

import pytest
from support import Cluster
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


SOUND = """
    put(f"out{step}", step), os.path.exists(f"d{step}") or os.mkdir(f"d{step}")
    os.path.exists(f"d{step}/a"), put(f"d{step}/a", step)
    file = os.open(f"d{step}/b", os.O_RDWR | os.O_CREAT)
    os.write(file, b"1"), os.close(file)
    if step > 1:
        os.path.exists("log"), add("log"), put("in", step)
        u += get("in") + get(f"made{step}")
        os.path.exists("cache") or put("cache", step)
        u += get("cache")
"""


def test_what_tasks_only_write_again_is_no_obstacle(
    run: Run, cluster: Cluster, tmp_path: Path
) -> None:
    body = "step > 1 and put(f'made{step}', step)"
    assert go_beyond_export(run, cluster, tmp_path, SOUND, body) == run(SOUND, body=body)[0]


def test_nor_is_it_to_a_script_that_looks_for_other_files(
    run: Run, cluster: Cluster, tmp_path: Path
) -> None:
    kernel, body = "u += step; put(f'out{step}', step)", "assert not os.path.exists('STOP')"
    assert go_beyond_export(run, cluster, tmp_path, kernel, body) == run(kernel, body=body)[0]


def test_a_file_that_is_only_touched_is_no_obstacle(
    run: Run, cluster: Cluster, tmp_path: Path
) -> None:
    kernel = "u += step; Path(f'{step}.done').touch()"
    assert go_beyond_export(run, cluster, tmp_path, kernel, "pass") == run(kernel)[0]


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
