"""The MPI ocean ends with the reference's file after every kind of fault, and two resumes."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).parents[1] / "tests"))

from mpi_lab import build_loop
from support import HERE, run, wait_for
from test_mpi_jobs import OCEAN_STEPS, OFTEN, HeldJob, export, pause_a_machine
from test_power_cuts_of_tasks import Host, host  # noqa: F401


def test_the_ocean_outlives_a_power_cut_and_a_refused_resume(
    host: Host,  # noqa: F811
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    def files() -> dict[Path, bytes]:
        return {it: it.read_bytes() for it in folder.iterdir() if it.is_file()}

    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.syspath_prepend(HERE.parents[1] / "examples" / "ocean")
    import mpi_ocean

    cluster, folder, serial = host.cluster, host.work / "ocean", tmp_path / "serial"
    serial.mkdir()
    mpi_ocean.prepare(mpi_ocean.World(4.0, 6), serial, [sys.executable, "-m", "stencil", "mpif90"])
    shutil.copytree(serial, folder)
    subprocess.run(["sync", "--file-system", folder], check=True)
    words = "-n", 6, "./ocean", "world", "result", OCEAN_STEPS, 0
    run("mpirun", "--reference", *words, cwd=serial)
    cluster.run("up", "--machines", 4, "--cores", 1)
    with HeldJob(cluster, folder, *OFTEN, *words) as job:
        job.advance("checkpoint")
        job.kill(min(wait_for(job.ranks)))
        pause_a_machine(job)
        job.advance("checkpoint")
        host.cut_power()
        job.start()
        job.advance()
        export(job, tmp_path / "export")
        job.advance()
        cluster.run("cancel", "job")
    wait_for(lambda: not job.ranks())
    resume = "mpirun", "--resume-from", tmp_path / "export", "--name"
    (folder / "ocean").rename(folder / "aside")
    build_loop(folder)
    (folder / "model").rename(folder / "ocean")
    before = files()
    _, errors = cluster.run(*resume, "refused", *words, cwd=folder, code=1)
    assert "is not the file that it began with" in errors
    assert files() == before
    (folder / "aside").replace(folder / "ocean")
    cluster.run(*resume, "resumed", *words, cwd=folder)
    assert (folder / "result").read_bytes() == (serial / "result").read_bytes()
