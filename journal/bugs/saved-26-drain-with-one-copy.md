# `drain` called a machine safe to remove with one other copy

Reports: saved 26.

**How it showed.** With one of three machines away, `stencil drain` of another exited with 0, although a failed job's checkpoint then had one copy in reach.

**Cause.** Two connected machines were taken for a cluster of two, which may shrink to one.

**Fix.** A manifest remembers whether its job ever began a checkpoint on three machines. If so, each of its packs and pages needs three copies on
machines that stay, however few are up, and the command fails and says that there is no room.

**Cost.** To shrink such a cluster below three machines, first export and cancel the jobs that have checkpoints there.

**Test.** `only_a_job_that_never_had_three_machines_*`, in `checkpoint/tests/checkpoint/inventory.rs`.
