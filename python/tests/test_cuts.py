"""A driver that is catching up ends its blocks where its record does."""

import functools
import linecache
import time
from contextlib import nullcontext

import numpy as np
import pytest
from support import wait_for
from test_restart import abandon

import stencil
from stencil import write
from stencil.state import _Pacer


def add(u, amount):
    u += amount


@pytest.mark.parametrize("form", ["rerun", "whole", "partial", "last"])
def test_a_cache_may_read_a_file_between_two_launches(cluster, tmp_path, monkeypatch, form):
    def blow(u):
        u += np.loadtxt(path)
        np.savetxt(f"{path}.out", u)

    def drive(job, amount=1.0, dies=False):
        linecache.clearcache()
        u = job.grid((4,), (1,)).field("u")
        for step in job.steps(4, stencil.State()):
            job.launch(blow, write(u))
            job.launch(add, write(u), 2.0 if form == "last" else float(linecache.getline(path, 1)))
            job.launch(add, write(u), amount)
            linecache.getline(path, 1)
            if form in ("rerun", "partial"):
                job.wait()
            if dies and step == 2:
                break
        return u

    name, path = f"unseen cache {form}", str(tmp_path / "wind.txt")
    np.savetxt(path, [2.0])
    monkeypatch.setattr(_Pacer, "is_due", lambda _, step: step == 2)
    if form == "rerun":
        drive(job := stencil.Job(name, cluster=cluster.folder))
        job.wait()
        abandon(job)
        refusal = pytest.raises(stencil.Refused, match="their arguments or the data")
        with refusal, stencil.Job(name, cluster=cluster.folder) as job:
            drive(job, 3.0)
    else:
        exported(cluster, name, tmp_path / "export", lambda job: drive(job, dies=form == "partial"))
    with stencil.Job(name, cluster=cluster.folder) as job:
        assert drive(job).fetch()[0] == 20


def test_a_rerun_that_does_not_wait_where_its_record_ends_knows_that_it_has_caught_up(cluster):
    def begin(waits):
        job = stencil.Job("no last wait", cluster=cluster.folder)
        u = job.grid((4,), (2,)).field("u")
        for _ in job.steps(1, stencil.State()):
            job.launch(add, write(u), 1.0)
            if waits:
                job.wait()
            # Outputs ask this before their launches, which would really run.
            return job, u, job._native.is_next_recorded()

    abandon(begin(waits=True)[0])
    job, u, is_next_recorded = begin(waits=False)
    with job:
        assert (is_next_recorded, u.fetch()[0]) == (False, 1)


@pytest.mark.parametrize(
    ("before", "after", "last"),
    [
        ("1 2", "1 wait 2", 3),
        ("1 2", "5 2", 3),
        ("1 wait 2", "1 2", 3),
        ("1 2", "1 wait 4", None),
        ("1 2", "4 1 2", None),
        ("1 2", "1", None),
    ],
)
def test_an_export_inside_an_iteration_repeats_and_loses_no_launch(
    cluster, tmp_path, before, after, last
):
    def drive(job, words=before):
        u = job.grid((4,), (2,)).field("u")
        job.launch(add, write(u), 0.0)
        job.end_iteration()
        for word in words.split():
            job.wait() if word == "wait" else job.launch(add, write(u), float(word))
        job.wait()
        return u

    exported(cluster, name := f"inside {after}", tmp_path, drive)
    outcome = nullcontext() if last else pytest.raises(stencil.Refused, match="lies inside")
    with outcome, stencil.Job(name, cluster=cluster.folder) as job:
        assert drive(job, after).fetch()[0] == last
    if not last:
        with stencil.Job(name, cluster=cluster.folder) as job:
            assert drive(job).fetch()[0] == 3


def exported(cluster, name, folder, drive):
    """Makes the next job of that name resume from where `drive` has left this one."""
    drive(job := stencil.Job(name, cluster=cluster.folder))
    job.wait()
    abandon(job)
    cluster.run("export", name, folder)
    cluster.run("cancel", name)
    cluster.run("resume", folder)


@pytest.mark.parametrize("period", [1, 3, 100])
def test_a_resume_may_read_values_at_other_steps(cluster, tmp_path, capfd, period):
    def drive(job, period=2, stop=None):
        u, seen = job.grid((4,), (2,)).field("u"), []
        for step in job.steps(10):
            for amount in (1.0, 2.0)[: 1 if step == 6 else 2]:
                job.launch(add, write(u), amount)
                top = u.max()
                if step % period == 0:
                    seen.append(float(top))
            if step == stop:
                break
        return u.fetch()[0] if stop is None else None, seen

    exported(cluster, f"reads{period}", tmp_path, functools.partial(drive, stop=6))
    with stencil.Job(reference=True) as job:
        expected = drive(job, period)
    with stencil.Job(f"reads{period}", cluster=cluster.folder) as job:
        assert drive(job, period) == expected
    assert "differs" not in capfd.readouterr().err


@pytest.mark.parametrize("period", [1, 3, 100])
def test_and_may_change_its_parameters_too(cluster, tmp_path, capfd, period):
    def drive(job, period=2, steps=6, amount=1.0):
        u, seen = job.grid((4,), (2,)).field("u"), {}
        for step in job.steps(steps):
            job.launch(add, write(u), amount)
            top, total = u.max(), u.sum()
            if step % period == 0:
                seen[step] = float(top), float(total)
            job.launch(lambda u: add(u, amount), write(u))
        return u, seen

    exported(cluster, f"parameters{period}", tmp_path, drive)
    with stencil.Job(f"parameters{period}", cluster=cluster.folder) as job:
        u, seen = drive(job, period, 10, 5.0)
        assert u.fetch()[0] == 12 + 40
    tops = {step: 2 * step + 1 if step < 6 else 10 * step - 43 for step in range(0, 10, period)}
    assert seen == {step: (top, 4 * top) for step, top in tops.items()}
    assert "their arguments differ, first in iteration 0" in capfd.readouterr().err


def test_though_not_those_of_a_launch_that_reduces(cluster, tmp_path):
    def drive(job, powers=(1, 2), reads=True):
        u = job.grid((4,), (2,)).field("u", 2.0)
        for _ in job.steps(3):
            for power in powers:
                moment = job.launch(lambda u, power: u**power, u, power, reduce="sum")
                if reads:
                    float(moment)

    exported(cluster, "moments", tmp_path, drive)
    refusal = pytest.raises(stencil.Error, match="diverged")
    with refusal, stencil.Job("moments", cluster=cluster.folder) as job:
        drive(job, (2, 1), reads=False)
    with stencil.Job("moments", cluster=cluster.folder) as job:
        drive(job, reads=False)


@pytest.mark.parametrize(
    "before, after",
    [
        ("max! sum!", "sum max"),
        ("max sum", "sum! max!"),
        ("min! max sum", "min sum max"),
    ],
)
def test_but_it_may_not_swap_its_reductions_as_well(cluster, tmp_path, before, after):
    def drive(job, reductions=before):
        u = job.grid((4,), (2,)).field("u")
        for _ in job.steps(3):
            job.launch(add, write(u), 1.0)
            for word in reductions.split():
                value = getattr(u, word[:3])()
                if word.endswith("!"):
                    float(value)

    exported(cluster, name := f"swapped {len(before)}", tmp_path, drive)
    refusal = pytest.raises(stencil.Error, match="diverged")
    with refusal, stencil.Job(name, cluster=cluster.folder) as job:
        drive(job, after)
    with stencil.Job(name, cluster=cluster.folder) as job:
        drive(job)


@pytest.mark.parametrize(
    "before, after, last",
    [
        ("1 max! sum", "1 max 2 ! sum", 5),  # A launch comes between a reduction and its reading.
        ("1 " * 1025 + "sum", "1 " * 1024 + "2 sum", 3076),  # A parameter beyond a full block.
        ("1 wait 2", "1", 7),
        ("1 wait 2 wait 4", "1 4", 19),
        ("1 wait 2", "2 1", 9),
        ("1 wait 2 sum", "1 sum", 7),
        ("1 wait", "1 wait 10 wait", 13),
    ],
    ids=[
        "added",
        "full",
        "last dropped",
        "middle dropped",
        "swapped",
        "before a sum",
        "more waits",
    ],
)
def test_other_launches_are_reported_and_run_only_after_the_export(
    cluster, tmp_path, capfd, request, before, after, last
):
    def drive(job, words=before, steps=2):
        u = job.grid((4,), (2,)).field("u")
        for _ in job.steps(steps):
            for word in words.replace("!", " !").split():
                if word in ("max", "sum"):
                    value = getattr(u, word)()
                elif word == "!":
                    float(value)
                elif word == "wait":
                    job.wait()
                else:
                    job.launch(add, write(u), float(word))
        return u

    exported(cluster, name := f"other launches {request.node.callspec.id}", tmp_path, drive)
    with stencil.Job(name, cluster=cluster.folder) as job:
        assert drive(job, after, 3).fetch()[0] == last
    assert "differs from the exported one" in capfd.readouterr().err


@pytest.mark.parametrize("waits", [False, True])
def test_a_resume_may_discard_captured_data_at_other_steps(cluster, tmp_path, monkeypatch, waits):
    def add_first(table, u):
        u += table[0]

    def drive(job, steps=9, spare=40_000):
        monkeypatch.setattr("stencil._shipping.snapshots._SPARE_BYTES", spare)
        u = job.grid((4,), (2,)).field("u")
        for step in job.steps(steps):
            job.launch(add, write(u), 1.0)
            job.launch(functools.partial(add_first, np.full(2000, step + 0.5)), write(u))
            if waits:
                job.wait()
        return u

    exported(cluster, f"discards{waits}", tmp_path, drive)
    with stencil.Job(f"discards{waits}", cluster=cluster.folder) as job:
        assert drive(job, 12, 20_000).fetch()[0] == 84


def test_no_checkpoint_comes_between_a_first_launch_and_the_sum_that_guards_it(cluster, tmp_path):
    def force(u, amount):
        u += amount

    def drive(job, amount):
        u = job.grid((4,), (2,)).field("u")
        for step in job.steps(3):
            job.launch(force if step == 2 else add, write(u), amount if step == 2 else 1.0)
            time.sleep(1 if step == 2 else 0)
            total = float(u.sum())
            if step == 1 and np.isnan(amount):
                wait_for(lambda: cluster.events(name, "checkpoint_saved"))
        return total

    name = "guarded first launch"
    options = {"cluster": cluster.folder, "checkpoint_every": 0.1}
    with pytest.raises(stencil.Error, match="NaN"), stencil.Job(name, **options) as job:
        drive(job, np.nan)
    cluster.run("export", name, tmp_path)
    cluster.run("resume", tmp_path)
    with stencil.Job(name, **options) as job:
        assert drive(job, 5.0) == 28
