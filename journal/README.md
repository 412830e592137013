# Journal

One file for each key design decision: the problem, the options with their numbers, the choice, and the wrong guesses.
An entry describes the code as it was then, so it may name files that have since gone, and [words that have been replaced](names.md).

[bugs](bugs/README.md) has one short file for each bug that was fixed after commit c052d20, and [cost-of-the-fixes.md](cost-of-the-fixes.md) times them.

## Running tasks

- [tape.md](tape.md): a worker's share is a tape and a cursor for each partition, not a task graph.
- [subsets.md](subsets.md): an exchange names its readers, and partitions that a step does not concern sleep through it.
- [exact-sums.md](exact-sums.md): the integer accumulator, and an oracle that was wrong.
- [small-tasks.md](small-tasks.md): tasks of microseconds: flat combining halved the lock's cost and gained nothing; when to send matters more.
- [real-kernels.md](real-kernels.md): memory-bound kernels against MPI; keeping tiles on their cores, and where the rest of the time goes.
- [core-affinity.md](core-affinity.md): each wake-up of a controller made a tile change cores; idle cores are now called by name. Staggered buffers and batch scheduling gained too little.
- [cache-scheduling.md](cache-scheduling.md): stages between two exchanges share the cache, as fused bands in large tiles and depth first in small ones.
- [land.md](land.md): land is hidden in place and found once; a rewritten field must still be scanned.
- [layouts.md](layouts.md): one description of a field's axes, faces and ghost cells; why padded margins are blank; what levels first costs.
- [halo-transport.md](halo-transport.md): what a halo frame costs against bare TCP, and how two links come to share a connection.
- [latency.md](latency.md): halos between machines: merging packets within slack, task order, pinning, and the bound that latency sets.
- [giving-way.md](giving-way.md): late halos were waiting for CPUs; cores give way, stay awake for tight partitions, and are freed when starved.
- [four-copies.md](four-copies.md): halos are encrypted in place, in records of our own; against MPI, half of what is left is the controllers.
- [ordinary-hosts.md](ordinary-hosts.md): large packets, loopback, the stack's limit, sockets and reserved CPUs.
- [one-policy.md](one-policy.md): the rules for pinning, spinning and coalescing, none of which knows about the loopback, and what each is worth.
- [resting-cores.md](resting-cores.md): spinning cores use up a virtual machine's allowance, and sleeping ones lose their place on a crowded host, so each worker measures which costs it less.
- [task-rate.md](task-rate.md): the engine's lock, and not packets, limited the task rate; cores take short tasks in batches.
- [automatic-tiles.md](automatic-tiles.md): tile counts are chosen once from cores and latency; workers then compute edges first, on copies.
- [crowded-machines.md](crowded-machines.md): with 20 workers on a machine, late wake-ups set the pace; Unix sockets and CPU homes gained nothing.
- [engine-without-a-lock.md](engine-without-a-lock.md): each core copies the tape and has its own queue; counters were built in place of polled slots, and batches are gone.
- [ghost-zones.md](ghost-zones.md): computing other workers' cells again, to exchange once for several launches.
- [flat-tiles.md](flat-tiles.md): wide, flat automatic tiles, and why five a core lose on small grids.
- [job-start.md](job-start.md): a job's start is the first touch of its memory.

## Control

- [client.md](client.md): a statement stream that never depends on timing; dial every controller but ask one; reading a lagged reduction costs messages, not time.
- [leader-at-scale.md](leader-at-scale.md): a rig of 12,000 machines, and what it found in greetings, rollbacks, heartbeats and ghost zones.
- [trimming.md](trimming.md): making room under the limit on lines, and what looks removable but is not.
- [grants-down-a-tree.md](grants-down-a-tree.md): a large job's grants go down the reduction tree, and its reports come up it, as a fast path only.
- [grants.md](grants.md): grants are sized by count and run ahead by time; what the controller costs at 1,200 and 12,000 workers.
- [control-flow.md](control-flow.md): branches and breaks on the workers from one forward jump; what may be skipped counts for nothing afterwards; histories as registers.
- [quiet-control.md](quiet-control.md): commits are spaced by time while grants stay sized by count; why a driver's read still takes two trips through the log.
- [restart.md](restart.md): the driver's record moves to the stores, restart points are checked for undeclared variables, and a resumed job is a new one that loads Zarr.
- [reruns.md](reruns.md): what a rerun forgot or left unchecked; fingerprints of launches, a record repaired from its driver, and the export of a failed job.
- [fetches.md](fetches.md): workers offer parts and the leader pulls them, so a slow driver cannot fill its memory; large answers stay out of the log.
- [replicated-log.md](replicated-log.md): a term of our own, one sync a commit, and elections that stalled on slow disks.
- [finding-the-leader.md](finding-the-leader.md): 1,200 nodes that ask who leads stop the election; let followers tell them.
- [recall.md](recall.md): a capped job runs ahead under leases, and its grants are recalled when it slows down.
- [fewer-wake-ups.md](fewer-wake-ups.md): where the time of a step that the driver reads goes, and the threads that a commit no longer wakes.

## Placement and patches

- [first-placement.md](first-placement.md): strips and bisection beat a Hilbert curve; try several orders and keep the best.
- [patch-cost.md](patch-cost.md): what a patch costs beside a rebuild, and where the time goes.
- [refining-balancer.md](refining-balancer.md): the present balancer, chosen on separate machines; speeds from neighbouring tiles beat a probe, and handing over groups beats cutting again.
- [placing-by-measurement.md](placing-by-measurement.md): a young job starts again instead of sending its state; whole cores for long partitions; one verdict on a patch; cutting afresh tied again.
- [measured-balancer.md](measured-balancer.md): the second balancer, now removed; costs by iteration and stage, three starting points, and what each heuristic is worth.
- [balancer.md](balancer.md): the first balancer; direct trades with the idlest workers beat diffusion and recutting a curve.
- [live-moves.md](live-moves.md): partitions stop while they move. Copying them as they ran, swapping slow machines for spares, and sharing a tile among cores were built, lost and were removed.
- [wary-balancer.md](wary-balancer.md): on noisy machines, wait out slow spells, price borders, and undo a patch that does harm.
- [moves-by-reference.md](moves-by-reference.md): a moving partition's unchanged fields are read from the stores, and not sent by its old owner.
- [leaving-sick-machines.md](leaving-sick-machines.md): a sick machine gets no work at all, and the first choice gives most of the gain; joins by cost, and drifting loads.
- [forecasting-a-choice.md](forecasting-a-choice.md): a step is the 3-norm of load and wait; one restart, bounded learning, and why a rollback does not place afresh.
- [long-partitions.md](long-partitions.md): an even load left cores idle; spread costly partitions, and run them first.
- [bounded-moves.md](bounded-moves.md): credits in bytes bound a patch's memory with no deadlock; the allocator keeps more than the budget does.
- [placing-by-cost.md](placing-by-cost.md): a large job starts again with one costly and one cheap region for each machine; when scattering wins; stragglers; the price of a patch.

## Checkpoints

- [checkpoint-copies.md](checkpoint-copies.md): copysets on a ring, deletion that is safe from a deposed leader, and exports.
- [checkpoint-io.md](checkpoint-io.md): direct I/O against the page cache; the lowest priority starves checkpoints.
- [full-size-checkpoints.md](full-size-checkpoints.md): at 2.5 GB a worker: the floor, a throttle on queueing delay, when to pause for a save, and a true account.
- [bundles.md](bundles.md): fields that share a history of writes share their packs, so files, syncs and the leader's work do not grow with fields.
- [fresh-readings.md](fresh-readings.md): stores renew their evidence against rot while a long save lasts, and a slow reader's copies are replaced.
- [fewer-bytes.md](fewer-bytes.md): pieces that shrink travel compressed, and are stored as they were.
- [reading-ahead.md](reading-ahead.md): a move at a pause was bound by links, so its new owners read while the save ends.
- [tails-of-saves.md](tails-of-saves.md): a fifth of a save in pieces is its tail, and no change to the router's rules shortened it.
- [after-a-failure.md](after-a-failure.md): the half minute after a failure is mostly a replay, which sick machines slow; and cores that only seemed starved.
- [one-quiet-host.md](one-quiet-host.md): time charged to `control` was the log's syncs behind a save; and why an old commit was faster with small tiles.
- [saves-in-pieces.md](saves-in-pieces.md): idle links take the next piece, and stores pass it on, so a save no longer waits for its slowest machine. It replaced stripes.
- [striped-checkpoints.md](striped-checkpoints.md): a save waited for its worst link; relays failed, six links halved it, and an even pace beat the throttle.
- [checkpoint-cost.md](checkpoint-cost.md): between machines the cost is the network's, whatever we tried; saving sooner lengthens the interval.
- [roll-call.md](roll-call.md): a destroyed machine stays connected for 3 s, so holders must answer before a checkpoint is called saved.
- [inherited-copies.md](inherited-copies.md): copies of unchanged fields are read again before a checkpoint is called saved.
- [dead-fields.md](dead-fields.md): leaving scratch fields and outputs out of checkpoints, without betting on statements that could be taken back.
- [pausing.md](pausing.md): a pause for a save is logged state, chosen from measurements that expire. Beside the job, a send buffer replaced the throttle's clock.
- [lost-work-cap.md](lost-work-cap.md): the cap is kept by holding back commits, which the late checkpoint then makes.
- [drained-copies.md](drained-copies.md): copies on machines that are being drained do not count towards a save.
- [falling-back.md](falling-back.md): when a job whose provisional checkpoint is lost can go back to the saved one.
- [cheap-waits.md](cheap-waits.md): a checkpoint that a driver waited for read again only what was new. It has been removed.
- [checkpoints-at-imposed-waits.md](checkpoints-at-imposed-waits.md): a checkpoint is put off past a wait that the script did not make, since it could hold a blow-up.
- [disks-of-one-host.md](disks-of-one-host.md): `stencil up` uses the disks that it is given, as zones, and takes none unasked.
- [zones.md](zones.md): no pack has all its copies in one zone, or only on preemptible machines.
- [churn.md](churn.md): saves follow the last few failures; half the pace needs saves of 5 s; what snapshots in memory would buy.
- [cheap-saves.md](cheap-saves.md): bulk frames, reading behind the writer, fewer wake-ups, and no lowered priority.
- [stalling-stores.md](stalling-stores.md): three causes of rollbacks and full disks in saves at full speed, and 235 GiB on 300 machines.

## Faults

- [supervision.md](supervision.md): dead or slow, which task to blame, and leaving no process behind.
- [recovery.md](recovery.md): a clock that stops with the leader, no stored verdicts, and whom to quarantine.
- [rescuing-a-save.md](rescuing-a-save.md): a rollback waits for a save whose pieces have all survived; and why the kinds of checkpoint did not become one enum.
- [local-recovery.md](local-recovery.md): replaying only the lost partitions saves a quarter to a half of the loss; its log does not fit at real size, so it was deleted.
- [hangs.md](hangs.md): a watchdog for jobs whose workers are all alive and idle, which tests count as a failure.
- [suspicion.md](suspicion.md): why no detector can end a job any more, and the provisional checkpoints that let every job roll back.
- [stragglers.md](stragglers.md): stuck tasks, machines that keep stalling, broken links and kills for memory; liveness as a check, and what it found.
- [reconnecting-links.md](reconnecting-links.md): a link resends what its socket says is unacknowledged, so a lost connection costs no rollback.
- [old-disks.md](old-disks.md): why every restarted controller is treated as an old copy, and how it is admitted again.
- [witnesses.md](witnesses.md): a majority of controllers can restart alone only if every commit has a third durable record; what that costs, and what must still wait.
- [unreachable-leaders.md](unreachable-leaders.md): followers collect the complaints, and the leader hands over; damaged logs, and founding a cluster from one log.
- [idle-jobs.md](idle-jobs.md): suspending a job whose driver is gone, and refusing one that cannot fit in memory.
- [scripts-to-their-end.md](scripts-to-their-end.md): a submitted command is run again after its job too, and a job with unstored answers is parked.
- [waits.md](waits.md): which waits are bugs, and how four were fixed.
- [sharing.md](sharing.md): jobs shrink for each other, and save before a suspension or a notice takes their workers.
- [breaking-saves-and-moves.md](breaking-saves-and-moves.md): an independent tester (a model) tried pauses, bundles, rescues and moves from stores, and found one hang.
- [breaking-shared-clusters.md](breaking-shared-clusters.md): an independent test of sharing, the tree of grants and ghost zones found no wrong answer, and one lost request.
- [notice.md](notice.md): SIGTERM drains a node, and a drain lifts the throttles.
- [which-log.md](which-log.md): which log is the cluster's.
- [fencing-drivers.md](fencing-drivers.md): fencing drivers.

## Kernels and output

- [native-kernels.md](native-kernels.md): calls that do not return on a mistake, so C and Fortran need no error handling.
- [hunt-native-restart.md](hunt-native-restart.md): an independent hunt for wrong answers in native kernels and restarts; set-up calls, and exports that lack a field.
- [native-state.md](native-state.md): a copy of each library for each core, audits against a fresh copy, and new worker processes after each job.
- [common-libraries.md](common-libraries.md): why libraries that link to a common one each have their own copy of it.
- [native-crashes.md](native-crashes.md): backtraces from a signal handler, a jump out of `STOP`, and a cache of object files that cannot go stale.
- [checking-scripts.md](checking-scripts.md): `stencil run --check`; serial and isolated runs both missed the bug that they were built for; audits with no clock.
- [unlike-machines.md](unlike-machines.md): compare only what a kernel uses, by its results; hold newer machines back, and leave the rest out.
- [replay-checksums.md](replay-checksums.md): a checksum is an ordinary reduction, so the record of values checks fetches, outputs and input files.
- [python-kernels.md](python-kernels.md): a process for each core on shared memory; yielding beats spinning and sleeping.
- [numpy-answers.md](numpy-answers.md): corners, land, named axes, integers, messages, loops and random numbers; which to make right, and which to refuse.
- [kernel-contract.md](kernel-contract.md): guessing whether a kernel's change matters corrupted files and erred both ways; refuse every undeclared change instead.
- [snapshots.md](snapshots.md): what a Python kernel sees; guards from the pickler, written pages against comparing, and changed words as parameters.
- [zarr-output.md](zarr-output.md): gather shards by messages, stage, settle, then publish; one Zarr library for output and exports.
- [cf-conventions.md](cf-conventions.md): xarray's own coders replace our decoding and encoding.
- [arrays-and-vectors.md](arrays-and-vectors.md): a vector is many scalars; bins instead of axes; constant arrays go in the template.
- [north-fold.md](north-fold.md): three links that each supply what they hold, so tiles need not be symmetric; points on the fold are left alone.
- [global-ocean.md](global-ocean.md): a whole model against MPI; the compiler flag that halved its speed, and where the rest of the time goes.
- [input-guard.md](input-guard.md): a read-only view and canaries, in place of hashing every native task's inputs twice.
- [sealed-inputs.md](sealed-inputs.md): read-only pages in place of hashes, wherever they cost less.
- [twins-or-sealed-statics.md](twins-or-sealed-statics.md): why a library with static work arrays still has a twin.
- [unhashed-inputs.md](unhashed-inputs.md): regions and a cleared stack, in place of hashes or protection keys.
- [halo-pool.md](halo-pool.md): which spare halo buffers a core keeps.
- [forcing.md](forcing.md): tiles, not the driver, know which records of a forcing they hold.
- [netcdf-output.md](netcdf-output.md): NetCDF files that show each record once, on top of the Zarr store.
- [instruction-levels.md](instruction-levels.md): kernels are built for several instruction levels, with the same bits.
- [operand-order.md](operand-order.md): minima, maxima and NaNs depend on neither the tiles nor the instruction level.
- [coupling.md](coupling.md): grids overlay their partitions, and a regridder is one launch.
- [meshes.md](meshes.md): halos by lists of indices, on the channels that grids use.
- [python-overheads.md](python-overheads.md): a host's own import hook made every task rescan `builtins`; what blocks and first launches cost.
- [assumed-coordinates.md](assumed-coordinates.md): coordinates that do not depend on the order of declarations.
- [showing-the-last-record.md](showing-the-last-record.md): showing a record without a later launch.
- [syncing-files-of-tasks.md](syncing-files-of-tasks.md): a task syncs its own changes.
- [undoing-appends.md](undoing-appends.md): a rollback cuts off what tasks have appended.

## Comparing in place of guessing

These replace much of what the entries above say about capture, machines and files.

- [packages.md](packages.md): installed packages are compared with a fresh import, sent, and compared again.
- [habits-of-packages.md](habits-of-packages.md): what real packages did to that comparison: objects as keys, kept hashes and cached results.
- [exact-copies.md](exact-copies.md): copies keep their identity, and reading what was not sent fails the task.
- [captured-data-in-reruns.md](captured-data-in-reruns.md): a rerun compares all captured data and cached results.
- [one-table-of-settings.md](one-table-of-settings.md): all settings travel, and all count in a rerun.
- [machine-identity.md](machine-identity.md): machines are admitted by what they are and what they load.
- [job-environment.md](job-environment.md): a job keeps its first driver's variables, and only digests of its secrets.
- [blocks-change-only-temporaries.md](blocks-change-only-temporaries.md): what a loop on the workers may change, and the `for` form that runs twice.
- [tables-of-blocks-under-guards.md](tables-of-blocks-under-guards.md): a block describes again only the objects that have changed.
- [terms-on-square-tiles.md](terms-on-square-tiles.md): a second run on a shorter tile finds transposed terms.
- [state-sharing.md](state-sharing.md): a `State` may share what had a path as its loop began.
- [breaking-states-and-settings.md](breaking-states-and-settings.md): what pickle did not restore, and the settings that stayed behind.
- [exact-states.md](exact-states.md): numbers keep their identity, and whatever depends on a restored object is settled after it.
- [preloaded-library.md](preloaded-library.md): a preloaded library notes the paths that tasks use.
- [files-of-tasks.md](files-of-tasks.md): a task closes its files, and shares none that it writes.
- [undoing-files.md](undoing-files.md): a replay starts from the files of its checkpoint.
- [one-rule-for-files.md](one-rule-for-files.md): what a job has read never changes, so nothing is undone. It replaces undoing, and most of the driver's marks.
- [rows-once.md](rows-once.md): a rollback cuts undone tasks' lines off a log, and a rerun drops the rows that it repeats.
- [trying-the-rule-for-files.md](trying-the-rule-for-files.md): ordinary scripts on that rule and on undoing, the verdict, and what was mended.
- [ledger-of-files.md](ledger-of-files.md): the controllers compare the driver's uses of files with those of tasks.
- [reruns-and-the-drivers-files.md](reruns-and-the-drivers-files.md): a rerun puts back only the files that it has itself reset.
- [breaking-files.md](breaking-files.md): how a rollback could damage a file, and what 5,000 generated programs found.
- [trail-of-the-driver.md](trail-of-the-driver.md): the driver marks a file before it changes it, so that a rerun knows even if it dies at once.
- [cheaper-surveys.md](cheaper-surveys.md): comparing packages for less, with no special cases; and what each part of the Python package costs in lines.
- [marks-beside-the-files.md](marks-beside-the-files.md): a rerun may not depend on a file that is ahead of it; and the cases that cannot be told apart.
- [unheard-failures.md](unheard-failures.md): why a rerun began a new job on a changed input, and the rule that ends that.

## MPI programs

- [mpi-images.md](mpi-images.md): a rank's checkpoint is its memory, restored by a planned list of system calls.
- [mpi-files.md](mpi-files.md): ranks' files are undone by blocks, and ranks of lost attempts are fenced.
- [mpi-calls.md](mpi-calls.md): calls whose results do not depend on timing, and the runs of MITgcm and CoMD.
- [mpi-ranks.md](mpi-ranks.md): an iteration ends at a deterministic cut, by logical time.
- [mpi-clocks.md](mpi-clocks.md): ranks read true clocks, and workers record the readings for replays.
- [mpi-shell.md](mpi-shell.md): a rank traces its shell commands, and makes their changes to files itself.
- [mpi-models.md](mpi-models.md): NEMO, FESOM2, CICE, AMG and HPCG against Open MPI, and where the time between workers goes.
- [mpi-scale.md](mpi-scale.md): a star and a directory lift the limit of 1,024 ranks; `MPI_Iallreduce` through one root.
- [mpi-resume-checks.md](mpi-resume-checks.md): an MPI resume checks everything before it changes anything.

## Operating

- [authentication.md](authentication.md): two certificates, no host names, no clock; default curves made handshakes five times slower.
- [slurm-preemption.md](slurm-preemption.md): a preempted batch job exports during its grace, and a requeued one goes on from what it finds.
- [formats.md](formats.md): versions are hashes of listings of the types, since nobody raised them by hand.
- [export-only-upgrades.md](export-only-upgrades.md): a job runs only under the release that began it; and a search for dead code that found little.
- [blow-ups.md](blow-ups.md): a second run saves the task that made the first NaN, failed or crashed, for a debugger.
- [notebooks.md](notebooks.md): an interrupt stops the work and keeps the job, because the driver stays only a second ahead.
- [wheel-and-site.md](wheel-and-site.md): Zig links the portable wheel, and its unwinder broke C++ kernels; MkDocs builds the site.
- [quick-ci.md](quick-ci.md): which suites can run side by side, the load that broke the others, and what keeps luck out of a run.
- [cost-of-comparing.md](cost-of-comparing.md): the main job and the real kernels, timed in turn with 2c8e4fa.
- [account.md](account.md): workers sample their cores, and blame flows along the waits to the sickest machine.
- [dashboard.md](dashboard.md): a client that asks only while somebody looks, and what that costs.
- [lost-time.md](lost-time.md): the leader accounts for every core-second by subtraction; two baselines that misled.

## Testing and measuring

- [simulator.md](simulator.md): an abstract log and one queue of closures; storms must wait for progress; the bugs that seeds found.
- [liveness-excuses.md](liveness-excuses.md): which stalls the simulator's check of progress may excuse.
- [fault-tests.md](fault-tests.md): auditing real processes from outside; the bugs that it found, and what faults cost.
- [audits.md](audits.md): the independent audits: what each added to the checks, and why some checks failed.
- [shared-mistakes.md](shared-mistakes.md): wrong answers that the reference run gave too, so no check saw them; when to fix, and when to refuse.
- [fuzzing.md](fuzzing.md): hostile messages that decode; a forged export panicked the controllers.
- [projection.md](projection.md): the tail of halo delays decides the ocean's speed; a model that says so, and where it fails.
- [baseline.md](baseline.md): the commit that later versions are measured against, and its figures.
- [earlier-results.md](earlier-results.md): the figures that were published for the first two versions, and how each was taken.
- [on-separate-machines.md](on-separate-machines.md): the ring on 16 machines and the ocean on 300; a save at full speed queues a node's threads in `mmap`.
- [after-the-engine.md](after-the-engine.md): 4f84e802 in turn with 2c8e4fa on one host; every run, and the jobs that got slower.
- [after-tiles-and-vectors.md](after-tiles-and-vectors.md): flat tiles, wide vectors and fewer wake-ups, timed on one host.
- [goodput-on-one-host.md](goodput-on-one-host.md): the main job's roofline on one host; its "waiting for halos" was a queue for cores.
- [where-the-time-goes.md](where-the-time-goes.md): the full-size main job on 32 and 250 machines, by phase and by machine.
- [one-command-for-the-main-job.md](one-command-for-the-main-job.md): a cluster for each run, a machine that cuts itself off, and a reference that holds no state.
- [sick-machines-on-one-host.md](sick-machines-on-one-host.md): stand-ins for shared machines, and how near they come.
- [main-job-on-machines.md](main-job-on-machines.md): the headline, the full-size job, the ocean and the ring on separate machines.
- [three-terabytes.md](three-terabytes.md): 1.49 TB on 497 workers, where its time went, and what is still unknown about 3 TB.
- [short-tasks.md](short-tasks.md): a trace of every short task: a race between idle cores, a repeated exchange and the driver's turns; why no static schedule was built.
- [small-ocean.md](small-ocean.md): why the one-degree ocean is slower than MPI, and five rules for idle cores that did not clearly help.
- [last-sweeps.md](last-sweeps.md): 28,000 new seeds, and the repros of earlier bugs.
- [final-figures.md](final-figures.md): 762cee53 in turn with 2c8e4fa, 80b0278 and e474ca15, on one host.
- [costs-of-the-last-fixes.md](costs-of-the-last-fixes.md): 3ba2ad6d and ebe19ecb in turn with 9819ecfa.
- [last-checks.md](last-checks.md): records of faults, new seeds and earlier testers' scripts, with what failed.

## The code

- [names.md](names.md): standard terms replaced our own, by a script that open branches could apply too. It lists the old words, which earlier entries use.
- [controller-structure.md](controller-structure.md): components in place of one shared context, a job in parts, and the mechanisms that we weighed deleting and kept.
- [hosts-size.md](hosts-size.md): libraries and removed copies saved 700 lines of the client, the command and the hosts, not 1,500; what stayed, and why.
- [strangers-review.md](strangers-review.md): a model that was new to the code followed a launch, a halo, a checkpoint and a patch through the code; where the map misled, and the names that still do.
- [confirming-with-a-witness.md](confirming-with-a-witness.md): nothing is confirmed until a node has recorded it, and what that costs.
- [encrypted-log.md](encrypted-log.md): the controllers' folders no longer reveal secrets.
- [opening-exports.md](opening-exports.md): whose states are loaded freely, and what a stranger's may name.
- [checking-every-task.md](checking-every-task.md): a twin of each native library, in place of samples.
- [putting-the-drivers-files-back.md](putting-the-drivers-files-back.md): an attempt that lost the data of sound scripts, and was undone.
- [loosened-tests.md](loosened-tests.md): an independent reading of seven changes to tests, and which are still less strict.
- [testing-seals-and-shells.md](testing-seals-and-shells.md): an independent test of sealed inputs, MPI clocks and shell commands; two silent wrong answers, both mended.
- [testing-halos-reads-and-rows.md](testing-halos-reads-and-rows.md): an independent test of kept halos, reading ahead and logs, and a reading of the tests that were changed.
