"""Machines whose folders are on one disk, as those of `stencil up` are."""

import pytest
from support import Cluster, wait_for

import stencil


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="copies are counted by machine")
def test_a_checkpoint_is_called_saved_only_on_three_disks(cluster: Cluster) -> None:
    with stencil.Job("one-disk", cluster=cluster.folder, checkpoint_every=0.2) as job:
        job.grid((4, 4), tiles=(2, 2)).field("u", 1.0).max()
        job.end_iteration()
        job.wait()
        wait_for(lambda: cluster.job("one-disk")["checkpoint"])
        disks = cluster.status()["disks_min"]
    assert disks >= 3
