# A worker's share is a tape and a cursor for each partition

**Problem.** A worker has to replay templates with no barrier between stages or iterations, go round
solver loops by itself, and have every installed template patched when a partition moves.

**Options.**

1. *A task graph for each template:* a flat array of dependency counters, one for each task, with
   edges to successors. This was the plan, and it is what Nimbus does. We gave it up on paper, without
   building it, for three reasons. Overlapping two iterations needs edges between instances of
   *different* templates, so one set for each pair that can follow each other. A patch has to edit
   every installed template, so it costs moved x templates. And a loop needs its counters reset while
   slower partitions are still in the round before.
2. *Each partition is a sequential program.* A template is only the list of steps. The worker unrolls
   granted orders onto one tape, and each partition keeps a cursor. A step is enabled by the partition's
   own previous step, its halos and its parameters. Routes belong to the partition, not the template.

**Chosen: 2.** Overlap across any blocks is free, since the tape has no seams. A loop is the unroller
waiting for one value. A patch is one more step on the tape, and touches no template. A checkpoint is a
step too, at which a partition hands over references to its fields; the next kernel to write one copies it.

**What it costs.** Two independent launches on one partition run one after the other, so a job needs
at least as many partitions as cores. At first every partition also walked past a launch over a subset, and
exchanged its halos; [that has changed](subsets.md).

**Credits came for nothing.** A source in a directed graph would run ahead without limit. Instead of
credit counters, every link has its reverse, which carries an empty halo. The source then waits for its
reader exactly as a grid's neighbours wait for each other, and no code knows the difference. It doubles
the message count on one-way edges, though not the bytes.

**The inbox is sorted by stamp, not by link.** With a slot for each link, a halo that overtakes a patch
would have nowhere to go: its link, or its whole partition, is not there yet. With batches by stamp it
simply waits, and the check that the batch matches the links is the second stamp check.

**Allocation.** A test replays 200,000 tasks with fewer than five allocations. There are still a few for
each reduction and each grant, and the TLS library allocates for each record.
