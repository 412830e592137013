"""Jobs in each language and state go on after an upgrade, from exports and only so.

`clusters/upgraded/make.py` made them.
"""

import fcntl
import shutil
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
def test_every_job_is_refused_as_it_is_and_goes_on_from_its_export(home: Path) -> None:
    def run(language: str, fate: str, *options: str, code: int = 0) -> str:
        words = "model.py", "--name", f"{language}-{fate}", *options, "--", language, fate, home
        errors: str = cluster.run("run", *words, 1, cwd=home, code=code)[1]
        return errors

    def results() -> dict[Path, bytes]:
        files = (it for folder in home.glob("*-*") for it in folder.rglob("*") if it.is_file())
        return {it: it.read_bytes() for it in files}

    before = results()
    with Cluster(home / "lab", machines=3, cores=1) as cluster:
        states = {it["name"]: it["state"] for it in cluster.status()["jobs"]}
        assert {it for name, it in states.items() if "exported" not in name} == {"failed"}
        for name in "py-running", "f90-failed":
            assert f"stencil export {name} DIR" in cluster.run("retry", name, code=3)[1]
            for _ in range(2):
                assert f"stencil export {name} DIR" in run(*name.split("-"), code=3)
        assert results() == before
        for fate in "running", "declared", "submitted", "suspended", "failed", "exported":
            for language in (it for it in LANGUAGES if f"{it}-{fate}" in states):
                name = f"{language}-{fate}"
                if fate != "exported":
                    cluster.run("export", name, home / name)
                run(language, fate, "--resume-from", name)
                answer = (home / f"{name}.answer").read_text()
                assert answer == ("65.0 88.0\n" if language == "py" else "55.0 80.0\n")
            for is_mean in False, True:
                records = xarray.open_zarr(home / f"{fate}-{is_mean}", chunks=None).u[:, 0, 0]
                wanted = [it - is_mean / 2 for it in (3, 5, 7, 9, 11)]
                assert records.values.tolist() == wanted, (fate, cluster.job(f"py-{fate}"))
