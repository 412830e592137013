"""The work of a job that fails, and what an export or an output says that it holds."""

import json
import os
import shutil
import signal
from time import sleep

import pytest
import xarray
from support import HERE, finish, run, start, wait_for

import stencil

MODEL = """
import os, sys, time
import stencil

def add(u, amount):
    time.sleep(0.002)
    u += amount

def amount(step):
    return float("nan") if "unstable" in sys.argv and step == 200 else 1.0

with stencil.Job(checkpoint_every=0.1) as job:
    u = job.grid((4,), (2,)).field("u")
    state = stencil.State(total=0.0)
    for step in job.steps(int(sys.argv[1]), state if "declared" in sys.argv else None):
        job.launch(add, stencil.write(u), amount(step))
        state.total += float(u.max())
        job.launch(add, stencil.write(u), 1.0)
    print(u.fetch()[0], state.total)
"""


@pytest.fixture
def model(tmp_path):
    (tmp_path / "model.py").write_text(MODEL)
    return tmp_path / "model.py"


def answer(steps):
    return f"{2.0 * steps} {float(steps**2)}\n"


def export(cluster, name, folder, *options):
    return checked(json.loads(cluster.run("export", name, folder, "--json", *options)[0]))


def checked(done):
    """Checks that an export says what it holds."""
    fields = xarray.open_zarr(done["folder"])
    assert all(fields.attrs[key] == done[key] for key in ("iteration", "inside_iteration"))
    assert (fields["u"] == 2 * done["iteration"] + done["inside_iteration"]).all()
    return done


@pytest.mark.parametrize("kind", ["declared", "undeclared"])
@pytest.mark.parametrize("is_retried", [False, True])
def test_a_job_that_blows_up_is_exported_with_no_driver_and_goes_on(
    cluster, model, tmp_path, kind, is_retried
):
    name = f"{kind}{is_retried}"
    errors = cluster.run("run", model, "--name", name, "--", 300, kind, "unstable", code=1)[1]
    if is_retried:
        cluster.run("retry", name)
    assert 0 < export(cluster, name, tmp_path / "exports")["iteration"] <= 200
    assert cluster.job(name)["state"] == ("queued" if is_retried else "failed")
    assert f"stencil export {name}" in errors
    cluster.run("cancel", name)
    assert "has ended" in cluster.run("export", name, tmp_path / "exports", code=3)[1]
    resumed = cluster.run("run", model, "--resume-from", tmp_path / "exports", "--", 300, kind)
    assert resumed[0] == answer(300)


def test_a_failed_job_is_exported_under_a_new_leader_and_can_still_be_retried(
    own_cluster, model, tmp_path
):
    driver = start("run", model, "--cluster", own_cluster.folder, "--name", "job", "--", 10**6)
    wait_for(lambda: own_cluster.job("job").get("checkpoint"))
    earlier = export(own_cluster, "job", tmp_path)
    wait_for(lambda: own_cluster.job("job")["checkpoint"] > earlier["iteration"])
    driver.kill()
    (tmp_path / "fail.py").write_text("import stencil\nwith stencil.Job():\n    raise ValueError")
    own_cluster.run("run", tmp_path / "fail.py", "--name", "job", code=1)
    os.kill(*own_cluster.pids("controller", leader=True), signal.SIGKILL)
    assert export(own_cluster, "job", tmp_path)["iteration"] > earlier["iteration"]
    # The export from before the failure may be the only one that has not begun to blow up.
    checked(earlier)
    own_cluster.run("retry", "job")
    steps = own_cluster.job("job")["iteration"] + 20
    assert own_cluster.run("run", model, "--name", "job", "--", steps)[0] == answer(steps)


def test_an_export_that_waits_for_a_job_outlasts_its_failure(cluster, tmp_path):
    job = stencil.Job("late", cluster=cluster.folder)
    with pytest.raises(ValueError, match="late"), job:
        u = job.grid((4,), (2,)).field("u", 2.0)
        job.end_iteration()
        job.wait()
        export(cluster, "late", tmp_path / "first")
        u.upload(3.0)
        job.wait()
        # It waits for the end of this iteration.
        waiting = start("export", "late", tmp_path, "--json", "--cluster", cluster.folder)
        sleep(2)
        raise ValueError("late")
    assert checked(json.loads(finish(waiting)[0]))["iteration"] == 1
    cluster.run("cancel", "late")


def test_a_job_that_has_not_run_is_refused_an_export_at_once(cluster, tmp_path):
    folder = shutil.copytree(HERE / "exports" / "format-1-declared", tmp_path / "export")
    cluster.run("resume", folder, "--name", "idle")
    assert "it has not run yet" in cluster.run("export", "idle", tmp_path, code=1)[1]
    cluster.run("cancel", "idle")


def test_a_job_that_fails_on_a_cluster_of_its_own_leaves_an_export(cluster, model, tmp_path):
    words = ["--machines", 3, "--cores", 1, "--name", "own", "--", 300, "unstable"]
    assert "--resume-from own.restart" in run("run", model, *words, code=1, cwd=tmp_path)[1]
    resumed = cluster.run("run", model, "--resume-from", tmp_path / "own.restart", "--", 300)
    assert resumed[0] == answer(300)


def test_the_exports_of_a_running_job_hold_whole_iterations(cluster, model, tmp_path):
    driver = start("run", model, "--cluster", cluster.folder, "--name", "halves", "--", 10**6)
    try:
        wait_for(lambda: cluster.job("halves").get("iteration"))
        for number in range(4):
            done = json.loads(cluster.run("export", "halves", tmp_path / str(number), "--json")[0])
            assert (xarray.open_zarr(done["folder"])["u"] == 2 * done["iteration"]).all()
        cluster.run("export", "halves", tmp_path / "periodic", "--every", 0)
        wait_for(lambda: len(cluster.events("halves", "exported")) > 8)
        assert not any(it["inside_iteration"] for it in cluster.events("halves", "exported"))
    finally:
        cluster.run("cancel", "halves")
        finish(driver, code=1)


WRITER = """
import os, sys, time
import stencil

value, steps = float(sys.argv[1]), int(sys.argv[2])
with stencil.Job() as job:
    u = job.grid((4,), (2,)).field("u", value)
    output = job.output("out", u)
    output.write()
    for step in job.steps(steps, stencil.State() if "declared" in sys.argv else None):
        u.upload(value)
        output.write()
        time.sleep(0.02 * (not job.is_catching_up))
    output.flush()
    os._exit(7)
"""


@pytest.mark.parametrize("kind", ["declared", "undeclared"])
def test_a_resumed_job_withdraws_the_records_that_it_will_write_again(cluster, tmp_path, kind):
    # Other tests leave ended jobs on this cluster, so the name must be its own.
    name = f"withdrawing-{kind}"

    def records():
        return xarray.open_zarr(tmp_path / "out", chunks=None)["u"].values[:, 0].tolist()

    def drive(*words):
        where = "--cluster", cluster.folder, "--name", name
        return start("run", "driver.py", *where, *words, kind, cwd=tmp_path)

    (tmp_path / "driver.py").write_text(WRITER)
    driver = drive("--", 1, 10**6)
    wait_for(lambda: cluster.job(name).get("iteration"))
    first = json.loads(cluster.run("export", name, tmp_path / "exports", "--json")[0])["iteration"]
    wait_for(lambda: len(records()) > first + 30)
    cluster.run("cancel", name)
    finish(driver, code=1)
    # The edited set-up must not write the first record again, either.
    finish(drive("--resume-from", "exports", "--", 2, first + 10), code=7)
    cluster.run("cancel", name)
    assert records() == [1] * (first + 1) + [2] * 10
