"""Whose an output is: after a resume, an edit, a copy, a replaced driver or a failed read."""

import errno
import json
import os
import shutil
import subprocess
import sys
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
import xarray
from support import HERE, PATIENCE_S, Cluster, finish, start, wait_for
from test_earlier_exports import SAME

import stencil
from stencil._io import store
from stencil._io.manifest import Export, Manifest, Newcomer
from stencil._io.workspace import STAMP, deposit

SCRIPT, OUTPUTS = HERE / "output_job.py", ("v=v", "u=u", "mean7=mean")


def values(path, name="u"):
    return xarray.open_zarr(path, chunks=None)[name].values[:, 0, 0, 0].tolist()


def contents(folder):
    return {it: it.read_bytes() for it in folder.rglob("*") if it.is_file()}


def copy_at_rest(folder: Path, to: Path) -> None:
    """Copies one state of a folder, in which workers may still write after their driver's death."""

    def is_copied() -> bool:
        shutil.rmtree(to, ignore_errors=True)
        with suppress(FileNotFoundError, shutil.Error):
            before = contents(folder)
            shutil.copytree(folder, to)
            return bool(contents(folder) == before)
        return False

    wait_for(is_copied)


def check(folder, steps, u="u", v="v", mean="mean"):
    """Checks the outputs of `SCRIPT` after so many steps."""
    thirds = [*range(3, steps + 1, 3)]
    assert not u or values(folder / u) == thirds
    assert not v or values(folder / v, "v") == [1000 + it for it in thirds]
    assert not mean or values(folder / mean) == [it - 3 for it in range(7, steps + 1, 7)]


def drive(cluster, folder, *words, export=None, name="owners"):
    resume = ["--resume-from", export] if export else []
    resume += SAME if export == "export" else ()  # That is the folder of `without_manifests`.
    where = ["--cluster", cluster.folder, "--name", name]
    return start("run", SCRIPT, *where, *resume, "--", *words, cwd=folder)


def held(cluster, folder, *words, hold, **options):
    """Starts a driver, and returns once it has come to the step `hold`."""
    (folder / "held").unlink(missing_ok=True)
    driver = drive(cluster, folder, 100_000, *words, f"hold={hold}", **options)
    wait_for(lambda: (folder / "held").exists() or driver.poll() is not None)
    assert driver.poll() is None, driver.communicate()
    return driver


def export(cluster, to, name="owners"):
    return json.loads(cluster.run("export", name, to, "--json")[0])["iteration"]


def kill(driver):
    driver.kill()
    driver.communicate()


def abandon(job):
    """Leaves a job as if its driver had died."""
    for output in job._outputs:
        output._closing.set()
        output._publisher.join()
    job._is_open = False
    job._native.leave(None)


@pytest.fixture(scope="module")
def exported(cluster, tmp_path_factory):
    """A run's outputs, its exports `early` and `late`, and a copy `old` of `u` from between them.

    Returns the folder, and a number of steps that is beyond the exports.
    """
    folder = tmp_path_factory.mktemp("exported")
    driver = held(cluster, folder, "declared", *OUTPUTS, hold=8)
    export(cluster, folder / "early")
    kill(driver)
    copy_at_rest(folder / "u", folder / "old")
    hold = cluster.job("owners")["iteration"] + 30
    driver = held(cluster, folder, "declared", *OUTPUTS, hold=hold)
    late = export(cluster, folder / "late")
    kill(driver)
    cluster.run("cancel", "owners")
    copy_at_rest(folder, copy := tmp_path_factory.mktemp("copy"))
    return copy, late + 15


@pytest.fixture
def steps(exported, tmp_path):
    """Copies that run to the test's folder."""
    shutil.copytree(exported[0], tmp_path, dirs_exist_ok=True)
    return exported[1]


def without_manifests(kind, folder):
    """The last release whose stores had no manifest wrote these. Never write them again."""
    shutil.copytree(HERE / "exports" / f"format-1-output-{kind}", folder, dirs_exist_ok=True)


@pytest.mark.parametrize("kind", ["declared", "undeclared"])
def test_outputs_and_means_from_before_manifests_carry_on(cluster, tmp_path, kind):
    without_manifests(kind, tmp_path)
    refused = drive(cluster, tmp_path, 28, kind, *OUTPUTS, "level=2", export="export")
    assert "other fields, types or levels" in finish(refused, code=2)[1]
    # The job is run again, and then exported in its turn.
    kill(held(cluster, tmp_path, kind, *OUTPUTS, hold=15, export="export"))
    driver = held(cluster, tmp_path, kind, *OUTPUTS, hold=50, export="export")
    steps = export(cluster, tmp_path / "again") + 15
    kill(driver)
    cluster.run("cancel", "owners")
    finish(drive(cluster, tmp_path, steps, kind, *OUTPUTS, export="again"))
    check(tmp_path, steps)
    finish(drive(cluster, tmp_path, 28, kind, *OUTPUTS, "overwrite", export="export"))
    check(tmp_path, 28)


@pytest.mark.parametrize(
    ("kind", "outputs"),
    [("declared", ["mean7=mean", "u=u"]), ("undeclared", ["u=u", "v=v", "mean7=mean"])],
)
def test_outputs_from_before_manifests_must_keep_their_order(cluster, tmp_path, kind, outputs):
    without_manifests(kind, tmp_path)
    refused = drive(cluster, tmp_path, 28, kind, *outputs, export="export")
    assert "outputs are in another order" in finish(refused, code=2)[1]
    finish(drive(cluster, tmp_path, 28, kind, *OUTPUTS, export="export"))
    check(tmp_path, 28)
    finish(drive(cluster, tmp_path, 6, "u=v", "overwrite"))
    assert values(tmp_path / "v") == [3, 6] and not (tmp_path / "v/v").exists()


def test_like_outputs_from_before_manifests_may_be_renamed(cluster, tmp_path):
    without_manifests("declared", tmp_path)
    (tmp_path / "u").rename(tmp_path / "new")
    (tmp_path / "v").rename(tmp_path / "u")
    finish(drive(cluster, tmp_path, 28, "declared", "v=u", "u=new", export="export"))
    check(tmp_path, 28, u="new", v="u", mean=None)


def test_their_means_carry_on_without_the_staged_record(cluster, tmp_path):
    without_manifests("means", tmp_path)
    # The export has staged this record, which need not have reached the disk.
    shutil.rmtree(tmp_path / "short/u/c/0")
    finish(drive(cluster, tmp_path, 50, "mean50=long", "mean7=short", export="export"))
    check(tmp_path, 50, u=None, v=None, mean="short")
    assert values(tmp_path / "long") == [25.5]


def test_a_store_from_before_manifests_with_another_runs_record_is_refused(cluster, tmp_path):
    without_manifests("means", tmp_path)
    shutil.copy(
        HERE / "exports/format-1-output-undeclared/u/u/c/0/0/0/0", tmp_path / "short/u/c/0/0/0"
    )
    driver = drive(cluster, tmp_path, 28, "mean50=long", "mean7=short", export="export")
    assert "does not have the last record" in finish(driver, code=2)[1]


def test_a_store_from_before_manifests_carries_on_with_nan_for_its_fill_value(cluster, tmp_path):
    without_manifests("declared", tmp_path)
    root = json.loads((tmp_path / "u/zarr.json").read_text())
    root["consolidated_metadata"]["metadata"]["u"]["attributes"]["_FillValue"] = "NaN"
    (tmp_path / "u/zarr.json").write_text(json.dumps(root))
    finish(drive(cluster, tmp_path, 28, "declared", "v=v", "u=u", export="export"))
    check(tmp_path, 28, mean=None)


def test_a_script_with_no_state_may_be_resumed_into_new_folders(cluster, tmp_path):
    without_manifests("undeclared", tmp_path)
    outputs = "v=v", "u=new", "mean7=new mean"
    # The job is run again, and then exported in its turn.
    kill(held(cluster, tmp_path, *outputs, hold=15, export="export"))
    driver = held(cluster, tmp_path, *outputs, hold=25, export="export")
    steps = export(cluster, tmp_path / "again") + 15
    kill(driver)
    cluster.run("cancel", "owners")
    finish(drive(cluster, tmp_path, steps, *outputs, export="again"))
    check(tmp_path, steps, u=None, mean=None)
    # The first export is of iteration 9.
    assert values(tmp_path / "new") == [*range(12, steps + 1, 3)]
    assert values(tmp_path / "new mean") == [12, *(it - 3 for it in range(21, steps + 1, 7))]


def test_a_job_carries_on_in_an_output_that_was_copied_moved_or_linked(cluster, tmp_path, steps):
    shutil.copytree(tmp_path / "u", tmp_path / "copy")
    (tmp_path / "v").rename(tmp_path / "moved")
    (tmp_path / "link").symlink_to("mean")
    before, outputs = contents(tmp_path / "u"), ("v=moved", "u=copy", "mean7=link")
    finish(drive(cluster, tmp_path, steps, "declared", *outputs, export="late"))
    check(tmp_path, steps, u="copy", v="moved")
    assert contents(tmp_path / "u") == before


def test_a_copy_that_lacks_records_from_before_the_export_is_refused(cluster, tmp_path, steps):
    before = values(tmp_path / "old")
    driver = drive(cluster, tmp_path, steps, "declared", "u=old", "overwrite", export="late")
    assert "no longer has the exported job's record" in finish(driver, code=2)[1]
    assert values(tmp_path / "old") == before
    finish(drive(cluster, tmp_path, steps, "declared", "u=old", export="early"))
    check(tmp_path, steps, u="old", v=None, mean=None)


def test_dropped_and_added_outputs_lend_nothing_to_the_others(cluster, tmp_path, steps):
    outputs = "mean1=added", "u=u", "mean7=mean"
    finish(drive(cluster, tmp_path, steps, "declared", *outputs, export="late"))
    check(tmp_path, steps, v=None)
    assert values(tmp_path / "added") == [*range(steps - 14, steps + 1)]


def test_an_output_that_the_exported_job_had_dropped_is_not_begun_again(cluster, tmp_path, steps):
    driver = held(cluster, tmp_path, "declared", "u=u", hold=steps, export="late")
    steps = export(cluster, tmp_path / "later") + 3
    kill(driver)
    cluster.run("cancel", "owners")
    before = contents(tmp_path / "v")
    driver = drive(cluster, tmp_path, steps, "declared", "u=u", "v=v", export="later")
    assert "name a new folder, or move that one away" in finish(driver, code=2)[1]
    assert contents(tmp_path / "v") == before


def test_a_resume_with_other_levels_is_refused(cluster, tmp_path, steps):
    before = contents(tmp_path / "u")
    driver = drive(cluster, tmp_path, steps, "declared", "u=u", "level=2", export="late")
    assert "other fields, types or levels" in finish(driver, code=2)[1]
    assert contents(tmp_path / "u") == before


@pytest.mark.parametrize("rate", [1, 100])
def test_a_run_does_not_take_a_trials_records_for_its_own(cluster, tmp_path, steps, rate):
    trial = held(cluster, tmp_path, "declared", "u=u", f"rate={rate}", hold=steps, export="early")
    wait_for(lambda: max(values(tmp_path / "u")) >= steps + 2 * rate)
    kill(trial)
    cluster.run("cancel", "owners")
    driver = drive(cluster, tmp_path, steps, "declared", "u=u", export="late")
    if rate == 1:
        finish(driver)
        check(tmp_path, steps, v=None, mean=None)
    else:
        assert "no longer has the exported job's record" in finish(driver, code=2)[1]


def test_of_two_jobs_from_one_export_the_later_has_the_output_alone(cluster, tmp_path, steps):
    words = "declared", "u=u"
    first = held(cluster, tmp_path, *words, "rate=100", hold=steps, export="late", name="rival")
    finish(drive(cluster, tmp_path, steps + 30, *words, export="late"))
    first.communicate(timeout=PATIENCE_S)
    assert first.returncode
    check(tmp_path, steps + 30, v=None, mean=None)


def test_a_resume_that_is_refused_leaves_another_jobs_output_alone(cluster, tmp_path):
    without_manifests("undeclared", tmp_path)
    finish(drive(cluster, tmp_path, 6, "u=v", "overwrite"))
    before = contents(tmp_path / "v")
    driver = drive(cluster, tmp_path, 28, *OUTPUTS, "overwrite", export="export")
    assert "another job's output" in finish(driver, code=3)[1]
    assert contents(tmp_path / "v") == before


def test_a_job_waits_for_its_output_to_be_put_back(cluster, tmp_path):
    kill(held(cluster, tmp_path, "u=u", hold=8))
    (tmp_path / "u").rename(tmp_path / "away")
    steps = cluster.job("owners")["iteration"] + 15
    assert "put that folder back" in finish(drive(cluster, tmp_path, steps, "u=u"), code=2)[1]
    (tmp_path / "away").rename(tmp_path / "u")
    finish(drive(cluster, tmp_path, steps, "u=u"))
    check(tmp_path, steps, v=None, mean=None)
    assert len(cluster.events("owners", "failed")) == 0


def test_a_new_job_with_an_earlier_ones_id_does_not_pass_for_it(tmp_path):
    with Cluster(tmp_path / "cluster", machines=1, cores=1) as cluster:
        finish(drive(cluster, tmp_path, 6, "u=u"))
        cluster.run("down")
        for folder in cluster.folder.glob("[cm][0-9]"):
            shutil.rmtree(folder)
        cluster.run("up")
        finish(drive(cluster, tmp_path, 9, "u=u", "rate=100", "overwrite"))
    assert values(tmp_path / "u") == [300, 600, 900]


def field(job, value=0.0, name="u"):
    return job.grid((1, 1, 2), (1, 1, 2)).field(name, value)


def write_once(path, value=0.0, name="u", **options):
    with stencil.Job(reference=True) as job:
        job.output(path, field(job, value, name), **options).write()


@pytest.mark.parametrize("end", ["replaced", "cancelled", "replaced, with a deposed leader"])
def test_a_driver_that_has_lost_its_job_cannot_take_the_output(cluster, tmp_path, end, monkeypatch):
    old = stencil.Job("slow", cluster=cluster.folder, workers=1)
    olds = field(old)
    old.wait()
    newcomer = stencil.output._newcomer(old, overwrite=True)
    if end == "cancelled":
        cluster.run("cancel", "slow")
    with stencil.Job("slow", cluster=cluster.folder, workers=1) as job:
        output = job.output(tmp_path / "out", field(job))
        if "deposed" in end:
            newcomer = replace(newcomer, confirm=lambda: None)
        # It was paused just after it last heard from the cluster.
        monkeypatch.setattr(stencil.output, "_newcomer", lambda *_: newcomer)
        with pytest.raises(stencil.Error, match=r"taken|cancelled|has ended"):
            old.output(tmp_path / "out", olds, overwrite=True)
        abandon(old)
        output.write()
    assert values(tmp_path / "out") == [0]


def test_a_worker_that_wakes_after_its_job_was_retried_replaces_no_record(cluster, tmp_path):
    def fill(u, value):
        u[...] = value

    def fail_once_written(is_due):
        if is_due:
            wait_for(lambda: len([*tmp_path.glob("out/time/.job-*/record-0-*")]) == 2)
            raise ValueError("it blew up")

    def begin(job, value):
        output = job.output(tmp_path / "out", u := field(job))
        # A first launch is waited for, which would commit the record.
        job.launch(fill, stencil.write(u), 0.0)
        job.launch(fail_once_written, False)
        job.end_iteration()
        job.wait()
        wait_for(lambda: cluster.job("woken")["checkpoint"])
        job.launch(fill, stencil.write(u), value)
        output.write()
        return output

    options = {"cluster": cluster.folder, "checkpoint_every": 0.2}
    with pytest.raises(stencil.JobFailed, match="blew up"), stencil.Job("woken", **options) as job:
        begin(job, 666.0)
        job.launch(fail_once_written, True)
    late = {it: it.read_bytes() for it in tmp_path.glob("out/time/.job-*/record-0-*")}
    cluster.run("retry", "woken")
    with stencil.Job("woken", **options) as job:
        output = begin(job, 1.0)
        with output._store._lock:
            output._settle()
            job.wait()
            for file, content in late.items():
                file.write_bytes(content)
    assert values(tmp_path / "out") == [1]


def test_a_job_that_a_recovery_has_set_back_replaces_the_undone_records(tmp_path):
    def run(newcomer, first, times):
        """Stands for a driver whose records from `first` on have these times."""
        opened = store.Store(str(tmp_path / "out"), newcomer, store.Contents(None))
        opened.take_over()
        opened.begin_at(first)
        workspace, tenure = tmp_path / "out" / opened.workspace, opened.manifest.tenure
        for record, time in enumerate(times, first):
            deposit(workspace, tenure, record, STAMP, b"[%d, 0, []]" % time)
        opened.publish(first + len(times))
        return opened.manifest.id

    def resume(series, records):
        export = Export("job", series, 9, [name], b"", is_loaded=False)
        run(Newcomer(f"from {series} at {records}", export=export), records, [])

    name = run(Newcomer("job", (0, 5)), 0, [0, 1, 2, 3])
    run(Newcomer("job", (77, 2)), 2, [20, 30])
    assert xarray.open_zarr(tmp_path / "out").time.values.tolist() == [0, 1, 20, 30]
    resume(series=77, records=4)
    resume(series=0, records=2)
    with pytest.raises(stencil.BadInput, match="no longer has the exported job's record 2"):
        resume(series=0, records=4)


def test_a_record_that_was_being_moved_outlasts_a_trial(tmp_path, monkeypatch):
    def resume(job, records):
        export = Export(first._newcomer.job, 0, 9, [first.manifest.id], b"", is_loaded=False)
        resumed = store.Store(str(tmp_path / "out"), Newcomer(job, export=export), first._contents)
        resumed.take_over()
        resumed.begin_at(records)

    with pytest.raises(stencil.BadInput), stencil.Job(reference=True) as job:
        output = job.output(tmp_path / "out", field(job, 1.0))
        first = output._store
        output.write()
        fail_once(monkeypatch, "replace", "out/zarr.json", errno.EIO)
    resume("trial", 0)
    resume("second", 1)
    assert values(tmp_path / "out") == [1]


def test_a_job_cannot_write_to_a_store_twice_under_two_names(tmp_path):
    with stencil.Job(reference=True) as job:
        job.output(tmp_path / "out", u := field(job, 1.0)).write()
        (tmp_path / "link").symlink_to("out")
        (tmp_path / "copy").mkdir()
        shutil.copy(tmp_path / "out/zarr.json", tmp_path / "copy")
        for other in ("link", "copy"):
            with pytest.raises(stencil.BadInput, match="already writes"):
                job.output(tmp_path / other, u, overwrite=True)
    assert values(tmp_path / "out") == [1]


def fail_once(monkeypatch, method, name, code):
    """Has a method of `Path` fail, the next time that it concerns a file with this name."""
    real, failures = getattr(Path, method), [OSError(code, os.strerror(code))]

    def failing(*paths, **options):
        if failures and any(str(it).endswith(name) for it in paths):
            raise failures.pop()
        return real(*paths, **options)

    monkeypatch.setattr(Path, method, failing)
    return failures


@pytest.mark.parametrize("code", [errno.ESTALE, errno.EIO, errno.ENOENT])
def test_a_failed_read_deletes_nothing(cluster, tmp_path, steps, monkeypatch, code):
    before = contents(tmp_path / "u")
    cluster.run("resume", tmp_path / "late", "--name", "unread")
    with pytest.raises(stencil.BadInput), stencil.Job("unread", cluster=cluster.folder) as job:
        due = fail_once(monkeypatch, "open", f"{tmp_path}/u/zarr.json", code)
        monkeypatch.setattr(Path, "read_bytes", lambda path: path.open("rb").read())
        job.output(tmp_path / "u", field(job), overwrite=True)
    assert not due and contents(tmp_path / "u") == before


def test_a_second_flush_shows_what_the_first_could_not(tmp_path, monkeypatch):
    with stencil.Job(reference=True) as job:
        output = job.output(tmp_path / "out", field(job, 1.0))
        output.write()
        fail_once(monkeypatch, "replace", "out/zarr.json", errno.EIO)
        with pytest.raises(stencil.BadInput, match="Input/output error"):
            output.flush()
        output.flush()
        assert values(tmp_path / "out") == [1]


def test_a_job_that_cannot_drop_anothers_later_records_fails(tmp_path, monkeypatch):
    with pytest.raises(stencil.BadInput, match="No space"), stencil.Job(reference=True) as job:
        job.output(tmp_path / "out", field(job))._store.manifest.shown = 1
        fail_once(monkeypatch, "replace", "out/zarr.json", errno.ENOSPC)


def test_overwriting_deletes_only_the_arrays_that_the_manifest_lists(tmp_path):
    write_once(out := tmp_path / "out", name="old", coords={"x": [1, 2]})
    users = [out / it for it in ("plots/c/figure", "own/c/0", "own/zarr.json", "old/notes")]
    for file in users:
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text("the user's")
    with pytest.raises(stencil.BadInput, match="own is not known to be Stencil's"):
        write_once(out, name="own", overwrite=True)
    assert values(out, "old") == [0]
    write_once(out, 1.0, overwrite=True)
    assert values(out) == [1] and all(file.read_text() == "the user's" for file in users)
    assert not (out / "x").exists() and not (out / "old/c").exists()


@pytest.mark.parametrize("name", ["out/zarr.json", "u/zarr.json", "arrays"])
def test_an_overwrite_that_was_cut_short_can_be_repeated(tmp_path, monkeypatch, name):
    write_once(tmp_path / "out", name="old")
    fail_once(monkeypatch, "replace", name, errno.EIO)
    with pytest.raises(stencil.BadInput):
        write_once(tmp_path / "out", overwrite=True)
    write_once(tmp_path / "out", 1.0, overwrite=True)
    assert values(tmp_path / "out") == [1]
    assert sorted(os.listdir(tmp_path / "out")) == ["iteration", "time", "u", "zarr.json"]


def test_new_folders_above_an_output_are_synced(tmp_path, monkeypatch):
    monkeypatch.setattr("stencil._io.disk.sync", (synced := []).append)
    write_once(tmp_path / "a/b/out")
    assert {tmp_path, tmp_path / "a", tmp_path / "a/b"} <= {*synced}


@pytest.mark.parametrize("fill", [1e20, np.nan, np.float32(-9)])
def test_xarray_opens_an_output_with_a_fill_value(tmp_path, fill):
    write_once(tmp_path / "out", 1.0, attrs={"u": {"_FillValue": fill}})
    assert values(tmp_path / "out") == [1]
    np.testing.assert_equal(xarray.open_zarr(tmp_path / "out").u.encoding["_FillValue"], fill)


def test_an_output_that_xarray_could_not_open_is_refused(tmp_path):
    with stencil.Job(reference=True) as job:
        grid = job.grid((2,), (1,), dims=("x",))

        def of(name, *dims):
            return grid.field(name, dims=(*dims, "x"), extra=(3,) * len(dims))

        t, tracers = of("t", "depth"), of("tracers", "tracer", "depth")
        for phrase, fields, options in (
            ("suit a folder", [of(r"\theta")], {}),
            ("an axis `time`", [of("a", "time")], {}),
            ("`bounds` has two lengths", [of("b", "bounds")], {"mean": True}),
            ("only some of the fields", [t, tracers], {"levels": [0]}),
            ("only some of the fields", [t, tracers], {"levels": [2, 1, 0]}),
            ("_FillValue", [t], {"attrs": {"iteration": {"_FillValue": np.nan}}}),
        ):
            with pytest.raises(stencil.BadInput, match=phrase):
                job.output(tmp_path / "out", *fields, **options)
    assert not (tmp_path / "out").exists()


def opened(path, job, parent=None, iteration=0, deposits=()):
    """Stands for a driver of `trunk` or of a descendant. Each iteration has one record."""
    export = parent and Export(parent, 0, iteration, [Manifest("trunk", 0).id], b"", False)
    found = store.Store(str(path), Newcomer(job, export=export), store.Contents(None))
    found.take_over()
    for record in deposits:
        stamp = b"[0, %d, []]" % record
        deposit(path / found.workspace, found.manifest.tenure, record, STAMP, stamp)
    return found


def test_a_job_that_repeats_anothers_unpublished_records_keeps_them_for_it(tmp_path):
    opened(tmp_path, "trunk", deposits=range(4)).publish(2)
    trial = opened(tmp_path, "trial", "trunk", iteration=1, deposits=range(1, 5))
    trial.begin_at(1)
    trial.publish(5)
    trial.end_at(5)
    trial.tidy()
    opened(tmp_path, "later", "trunk", iteration=4).begin_at(4)
    with pytest.raises(stencil.BadInput, match="no longer has the exported job's record 4"):
        opened(tmp_path, "latest", "trunk", iteration=5).begin_at(5)


def test_a_copy_from_before_a_branch_wrote_does_not_lend_it_the_trunks_records(tmp_path):
    out, copy = tmp_path / "out", tmp_path / "copy"
    opened(out, "trunk", deposits=range(4)).publish(4)
    opened(out, "branch", "trunk", iteration=2)
    shutil.copytree(out, copy)
    opened(copy, "soon", "branch", iteration=2).begin_at(2)
    # The branch has gone on in `out`, where it has written its own third record.
    for job, parent, iteration in (("later", "branch", 3), ("branch", "trunk", 2)):
        with pytest.raises(stencil.BadInput, match="no longer has the exported job's record 2"):
            opened(copy, job, parent, iteration).begin_at(3)


@pytest.mark.parametrize("code", [0, 1])
def test_an_exit_code_that_is_seen_late_decides_whether_later_records_are_dropped(
    cluster, tmp_path, steps, code
):
    script = f"""
import sys, stencil
sys.path.insert(0, {str(HERE)!r})
from output_job import main

class Blockless(stencil.Job):
    def __exit__(self, kind, error, frames):
        if error:
            super().__exit__(kind, error, frames)

left = stencil.Job("left", workers=1)
left._is_open = False
left._native.leave("it was left")
stencil.Job = lambda **options: Blockless("unseen", **options)
main({steps - 21}, "declared", "u=u", "v=v", "overwrite")
raise SystemExit({code})
"""
    finish(drive(cluster, tmp_path, steps, "declared", "u=u", "v=v", export="early"))
    cluster.run("resume", tmp_path / "early", "--name", "unseen")
    where = os.environ | {"STENCIL_CLUSTER": str(cluster.folder)}
    options = {"env": where, "cwd": tmp_path, "capture_output": True, "timeout": PATIENCE_S}
    done = subprocess.run([sys.executable, "-c", script], **options)
    assert done.returncode == code, done.stderr
    assert cluster.job("unseen")["state"] == ("failed" if code else "finished")
    shown = steps if code else steps - 21
    check(tmp_path, shown, mean=None)
    assert len(os.listdir(tmp_path / "u/u/c")) == shown // 3


MEAN = """
import os, sys, stencil

def add(u):
    u += 1

path, state, stop, start = sys.argv[1:]
with stencil.Job(workers=1) as job:
    u = job.grid((2,), (2,)).field("u")
    mean = job.output(path, u, mean=True, **({"start": float(start)} if start else {}))
    for step in job.steps(10_000 if stop else 16, stencil.State() if state else None):
        job.wait()
        if stop and step == int(stop):
            os._exit(9)
        job.launch(add, stencil.write(u))
        mean.sample()
        if step % 4 == 3:
            mean.write(step + 101)
"""


@pytest.mark.parametrize(("state", "stop"), [("", 8), ("", 9), ("declared", 9)])
def test_a_mean_that_begins_at_an_export_claims_no_earlier_time(cluster, tmp_path, state, stop):
    def run(*words, code=0):
        cluster.run("run", "model.py", "--name", "begun", *words, cwd=tmp_path, code=code)

    (tmp_path / "model.py").write_text(MEAN)
    run("--", "first", state, stop, 100, code=9)
    assert export(cluster, tmp_path / "exports", "begun") == stop
    cluster.run("cancel", "begun")
    known = 108 if stop == 8 else np.nan
    starts = {"": known, "100": known} | ({} if state else {str(100 + stop): 100 + stop})
    for start_at, first in starts.items():
        run("--resume-from", "exports", "--", f"from {start_at}", state, "", start_at)
        output = xarray.open_zarr(tmp_path / f"from {start_at}", chunks=None)
        np.testing.assert_equal(output.time_bounds.values, [[first, 112], [112, 116]])
        assert output.u.values[:, 0].tolist() == [(stop + 13) / 2, 14.5]


def test_a_mean_that_is_added_at_a_restart_point_begins_where_it_is_told(cluster, tmp_path, steps):
    for start_at, first in (("", np.nan), ("0", np.nan), ("77", 77)):
        words = "declared", f"mean1=from {start_at}", f"start={start_at}"
        finish(drive(cluster, tmp_path, steps, *words, export="late"))
        bounds = xarray.open_zarr(tmp_path / f"from {start_at}", chunks=None).time_bounds.values
        np.testing.assert_equal(bounds[:2], [[first, steps - 14], [steps - 14, steps - 13]])


@pytest.mark.parametrize("kind", ["declared", "undeclared"])
def test_a_resume_that_is_refused_leaves_the_output_to_the_exported_job(cluster, tmp_path, kind):
    live = held(cluster, tmp_path, kind, *OUTPUTS, "dtype=f8", hold=8)
    at = export(cluster, tmp_path / "export")
    # The first is refused as it loads the export, and the second for its loop or its record.
    for steps, *words in ((at + 9, "dtype=f4"), (2,)):
        driver = drive(cluster, tmp_path, steps, kind, *OUTPUTS, *words, export="export", name="no")
        driver.communicate(timeout=PATIENCE_S)
        assert driver.returncode in (2, 3)
        # It may have failed by itself.
        start("cancel", "no", "--cluster", cluster.folder).communicate(timeout=PATIENCE_S)
    shown = len(values(tmp_path / "u"))
    wait_for(lambda: live.poll() is not None or len(values(tmp_path / "u")) > shown + 1)
    assert live.poll() is None, live.communicate()
    kill(live)
    cluster.run("cancel", "owners")


def test_a_driver_that_dies_before_it_takes_its_output_over_can_be_run_again(
    cluster, tmp_path, steps
):
    script = f"""
import os, sys, stencil
sys.path.insert(0, {str(HERE)!r})
from output_job import main

stencil.Output._take_over = lambda output: output._job.wait() or os._exit(9)
main({steps}, "declared", "u=u")
"""
    (tmp_path / "mortal.py").write_text(script)
    cluster.run("run", "mortal.py", "--resume-from", "late", cwd=tmp_path, code=9)
    finish(drive(cluster, tmp_path, steps, "declared", "u=u", export="late"))
    check(tmp_path, steps, v=None, mean=None)


def test_the_order_of_outputs_from_before_manifests_must_be_confirmed(cluster, tmp_path):
    without_manifests("levels", tmp_path)
    line = "run", "model.py", "--resume-from", "exports"
    assert "--same-script" in cluster.run(*line, "--", "10", cwd=tmp_path, code=3)[1]
    cluster.run(*line, *SAME, "--", "01", cwd=tmp_path)
    means = [xarray.open_zarr(tmp_path / it, chunks=None).u.values.flat[0] for it in "01"]
    assert means == [50.5, 1050.5]


@pytest.mark.parametrize("calendar", ["noleap", "standard"])
def test_an_unknown_first_bound_is_not_shown_as_the_date_of_the_units(tmp_path, calendar):
    with stencil.Job(reference=True) as job:
        attrs = {"time": {"units": "days since 0001-01-01", "calendar": calendar}}
        mean = job.output(tmp_path / "out", field(job), mean=True, attrs=attrs)
        mean._start_at(np.nan)
        mean.sample()
        mean.write(36500)
    dates = xarray.coders.CFDatetimeCoder(use_cftime=True)
    first, last = xarray.open_zarr(tmp_path / "out", decode_times=dates).time_bounds.values[0]
    assert first == last


# It ends no iteration. After 1,022 launches, a full block is cut within its second record's last.
PARTS = """
import os, sys, stencil

def add(u):
    u += 1

launches, dtype, *is_mortal = sys.argv[1:]
with stencil.Job(workers=1) as job:
    grid = job.grid((2,), (1,))
    u, other = grid.field("u"), grid.field("other", dtype=dtype)
    output = job.output("out", u)
    output.write(0)
    job.wait()
    for _ in range(int(launches)):
        job.launch(add, stencil.write(u))
    output.write(1)
    if is_mortal:
        job._native.wait_for_issued()
        os._exit(9)
    output.write(2)
"""


@pytest.mark.parametrize("launches", [1021, 1022, 1023])
def test_a_refused_resume_from_a_part_of_an_iteration_leaves_the_output_alone(
    cluster, tmp_path, launches
):
    def run(*words, code=0):
        cluster.run("run", "model.py", "--name", "parts", *words, cwd=tmp_path, code=code)

    (tmp_path / "model.py").write_text(PARTS)
    run("--", launches, "f8", "mortal", code=9)
    export(cluster, tmp_path / "exports", "parts")
    cluster.run("cancel", "parts")
    manifest = (tmp_path / "out/zarr.json").read_text()
    run("--resume-from", "exports", "--", launches, "f4", code=2)
    assert (tmp_path / "out/zarr.json").read_text() == manifest
    run("--resume-from", "exports", "--", launches, "f8")
    found = xarray.open_zarr(tmp_path / "out", chunks=None).u.values[:, 0].tolist()
    assert found == [0, launches, launches]
