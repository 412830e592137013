"""Jobs in each language and state go on after an upgrade. `clusters/upgraded/make.py` made them."""

import fcntl
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
import xarray
from support import HERE, Cluster, start

STORED = HERE / "clusters/upgraded"
LANGUAGES = "py", "c", "f90"


@pytest.fixture(params=["2c8e4fa", "9819ecfa"])
def home(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> Iterator[Path]:
    """The folder in which the release ran. Its log holds full paths, so runs of this take turns."""
    compiler = subprocess.check_output(["gfortran", "-dumpfullversion"], text=True).strip()
    if (sys.version_info[:2], compiler) != ((3, 11), "12.2.0"):
        pytest.skip("a job goes on only with the Python and the compilers that it began with")
    monkeypatch.setenv("STENCIL_COMPARE_MACHINES", "0")
    home = Path(f"/tmp/stencil-upgrade-{request.param}")
    lock = home.with_suffix(".lock")
    with open(lock, "r" if lock.exists() else "a") as turn:
        fcntl.flock(turn, fcntl.LOCK_EX)
        # A run that was killed has left its cluster up, and `up` would take that for this one.
        start("down", "--cluster", home / "lab").communicate()
        shutil.rmtree(home, ignore_errors=True)
        shutil.copytree(STORED, home)
        shutil.unpack_archive(STORED / f"{request.param}.tar.xz", home)
        (home / ".stencil-upgraded").touch()
        yield home
        shutil.rmtree(home)


@pytest.mark.timeout(900)
def test_every_job_goes_on_and_no_edited_one_does(home: Path) -> None:
    def run(language: str, fate: str, *options: str, rate: int = 1, code: int = 0) -> str:
        words = "model.py", "--name", f"{language}-{fate}", *options, "--", language, fate, home
        errors: str = cluster.run("run", *words, rate, cwd=home, code=code)[1]
        return errors

    with Cluster(home / "lab", machines=3, cores=1) as cluster:
        ids = {it["name"]: it["id"] for it in cluster.status()["jobs"]}
        assert "diverged" in run("py", "running", rate=2, code=3)
        (source := home / "step.f90").write_text(source.read_text().replace("+ 1", "+ 2"))
        assert "other code" in run("f90", "running", code=3)
        shutil.copy(STORED / source.name, home)
        for name in "py-failed", "f90-failed":
            cluster.run("retry", name)
        for fate in "running", "declared", "submitted", "suspended", "failed", "exported":
            for language in (it for it in LANGUAGES if f"{it}-{fate}" in ids):
                name, is_python = f"{language}-{fate}", language == "py"
                if fate == "submitted":
                    cluster.run("wait", name)
                elif fate == "exported":
                    run(language, fate, "--resume-from", name)
                else:
                    run(language, fate, *["--same-script"] * (is_python and "2c8e4fa" in home.name))
                answer = (home / f"{name}.answer").read_text()
                assert answer == ("65.0 88.0\n" if is_python else "55.0 80.0\n")
                assert fate == "exported" or cluster.job(name)["id"] == ids[name]
            for is_mean in False, True:
                records = xarray.open_zarr(home / f"{fate}-{is_mean}", chunks=None).u[:, 0, 0]
                wanted = [it - is_mean / 2 for it in (3, 5, 7, 9, 11)]
                assert records.values.tolist() == wanted, (fate, cluster.job(f"py-{fate}"))
