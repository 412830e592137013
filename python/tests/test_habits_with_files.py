"""Habits of ordinary scripts under the rule for files."""

import os
import shutil
import struct
from pathlib import Path
from typing import Any

import pytest
import xarray
from support import Cluster
from test_driver_files import drive  # noqa: F401
from test_rule_for_scripts import script, survive
from test_rule_for_tasks import put, run, shell
from test_skipped_effects import Drive
from test_task_files import harmed, in_own_folder, lose_workers  # noqa: F401

import stencil


@pytest.mark.parametrize("asks", [False, True])
def test_a_replay_needs_no_folder_that_the_script_has_moved(harmed: Cluster, asks: bool) -> None:  # noqa: F811
    def deed(step: int) -> int:
        put(f"out{step}/u", step)
        return asks and os.path.isdir(f"out{step}")

    def archive(job: stencil.Job, step: int) -> None:
        os.rename(f"out{step}", f"done{step}")
        os.mkdir(f"out{step + 1}")
        if step == 1:
            lose_workers(harmed, job)

    os.mkdir("out0")
    assert run(deed, archive, cluster=harmed.folder) == 3 * asks
    assert sorted(os.listdir()) == ["done0", "done1", "done2", "out3"]
    assert [Path(f"done{it}/u").read_text() for it in range(3)] == ["0\n", "1\n", "2\n"]


def test_a_file_may_be_replaced_through_a_link(venue: dict[str, Any]) -> None:
    os.symlink("far", "latest")
    run(lambda step: put("latest", 10**step), **venue)
    assert os.path.islink("latest") and Path("far").read_text() == "100\n"


@pytest.mark.parametrize("how", ["python", "shell"])
def test_a_replay_appends_no_committed_record(harmed: Cluster, how: str) -> None:  # noqa: F811
    def deed(step: int) -> None:
        put("series", step, "a") if how == "python" else shell(f"echo {step} >>series")

    def fault(job: stencil.Job, step: int) -> None:
        if step == 1:
            lose_workers(harmed, job)

    run(deed, fault, cluster=harmed.folder)
    assert Path("series").read_text().split() == [*"012"]


def add_binary(step: int) -> None:
    with open("series", "ab") as file:
        file.write(struct.pack("d", step))


def test_a_task_may_append_only_text(venue: dict[str, Any]) -> None:
    with pytest.raises(stencil.JobFailed, match="series`, which is not text"):
        run(add_binary, **venue)
    assert os.path.getsize("series") == 8
    run(lambda step: put("log", f"\x1b[1m{step}\t°C", "a"), **venue)


@pytest.mark.parametrize("how", ["python", "run"])
def test_so_may_a_script(drive: Drive, tmp_path: Path, how: str) -> None:  # noqa: F811
    text = script("with open('series', 'ab') as it: it.write(bytes(8))")
    assert "which is not text" in drive(how, text, code=1 + 2 * (how == "run"))[1]
    assert (tmp_path / "series").stat().st_size == 8
    assert drive(how, script("put('log', step, 'a')"))[0] == "0"


def replace_stores(step: int) -> None:
    for name in "latest.zarr", f"{step}.zarr":
        data = xarray.Dataset({f"u{step}": ("x", [step])})
        data.to_zarr(name, mode="w", consolidated=False)


def stored() -> dict[str, list[str]]:
    found = {it: xarray.load_dataset(it, engine="zarr", consolidated=False) for it in os.listdir()}
    return {name: [f"{it}={data[it].item()}" for it in data] for name, data in found.items()}


STORES = {f"{it}.zarr": [f"u{it}={it}"] for it in range(3)} | {"latest.zarr": ["u2=2"]}


def test_a_task_may_replace_a_zarr_store(venue: dict[str, Any]) -> None:
    for _ in range(2):
        run(replace_stores, **venue)
        assert stored() == STORES
    assert not [*Path().rglob(".stencil*")]


def test_so_may_its_replay(harmed: Cluster) -> None:  # noqa: F811
    for _ in range(2):
        run(
            replace_stores,
            lambda job, it: it == 1 and lose_workers(harmed, job),
            cluster=harmed.folder,
        )
        assert stored() == STORES


def test_and_its_resume(drive: Drive, cluster: Cluster, tmp_path: Path) -> None:  # noqa: F811
    before = """import xarray
def dump(step):
    xarray.Dataset({"u": ("x", [step])}).to_zarr(f"{step}.zarr", mode="w", consolidated=False)"""
    answer = "*[xarray.open_zarr(f'{it}.zarr', consolidated=False).u.values[0] for it in range(5)]"
    text = script("job.launch(dump, step)", before, answer)
    assert survive(drive, cluster, tmp_path, "run", text) == "0 0 1 2 3 4"


@pytest.mark.parametrize("step_of_read", [0, 1])
def test_but_not_one_that_the_job_has_read(venue: dict[str, Any], step_of_read: int) -> None:
    def deed(step: int) -> None:
        step == step_of_read and Path("old/inner/a").read_text()
        if step == 1:
            shutil.rmtree("old"), os.mkdir("old")

    os.makedirs("old/inner"), put("old/inner/a", 1)
    with pytest.raises(stencil.JobFailed, match="old/inner/a`, which the job has read"):
        run(deed, **venue)
    assert Path("old/inner/a").read_text() == "1\n"


RESTART = {
    "text": ("get('restart')", "put('restart', first + 1)"),
    "numpy": ("int(np.load('restart'))", "np.save(open('restart', 'wb'), first + 1)"),
    "netcdf": (
        "(it := netCDF4.Dataset('restart')).n + bool(it.close())",
        "(it := netCDF4.Dataset('restart', 'w')).setncattr('n', first + 1), it.close()",
    ),
}


def restarting(kind: str) -> str:
    load, save = RESTART[kind]
    return script(
        f"step == 3 and ({save})", f"first = {load} if os.path.exists('restart') else 0", "first"
    )


@pytest.mark.parametrize("how", ["python", "run"])
@pytest.mark.parametrize("kind", RESTART)
def test_a_script_may_save_over_the_file_that_it_began_with(
    drive: Drive,  # noqa: F811
    cluster: Cluster,
    tmp_path: Path,
    how: str,
    kind: str,
) -> None:
    text = restarting(kind)
    assert drive(how, text)[0] == "0 0"
    drive(how, text, "die2", code=9)
    assert drive(how, text)[0] == "0 1"
    earlier = (tmp_path / "restart").read_bytes()
    drive(how, text, "die4", code=9)
    assert "has replaced since" in drive(how, text, code=1 + 2 * (how == "run"))[1]
    if how == "run":
        (tmp_path / "restart").write_bytes(earlier)
    else:
        cluster.run("cancel", tmp_path.name)
    assert drive(how, text)[0] == ("0 2" if how == "run" else "0 3")


def test_its_resume_does_not_start_from_the_later_one(
    drive: Drive,  # noqa: F811
    cluster: Cluster,
    tmp_path: Path,
) -> None:
    put(tmp_path / "restart", 5)
    drive("run", text := restarting("text"), "die1", code=9)
    cluster.run("export", tmp_path.name, tmp_path / "export")
    drive("run", text)
    cluster.run("resume", tmp_path / "export")
    assert "has replaced since" in drive("run", text, code=3)[1]
    put(tmp_path / "restart", 5)
    assert drive("run", text)[0] == "0 5"
