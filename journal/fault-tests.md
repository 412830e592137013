# Fault tests on real processes

The simulator replaces sockets, threads, disks and Raft with stand-ins. These tests have the real
ones, and were written by a model that wrote none of the system. [The promises](../docs/promises.md)
says what each holds.

## Decisions

- **Observers only write files.** Clients, disks and faults each have a log, merged afterwards by
  time. So one audit serves one host and separate machines. The price is an allowance for clocks.
- **Copies are watched, not listed.** A copy can live for milliseconds, so the watcher uses inotify
  and dates a copy by its rename. Of 150,918 copies, 40 were gone before it could read them.
- **Each scenario is the first process of its own namespaces.** Named namespaces need unique names
  and a cleanup that a killed test never runs. These have no names, and the kernel removes them.
- **Scenarios wait for states, never for speed.** They first waited for 120 iterations after each
  fault, which took a minute at a load average of 250. Now they wait for the first iteration that the
  driver cannot yet have issued.

## Bugs found

1. **A submitted driver never started if its machine's disk was full.** The node called that a kill,
   and the leader tried the same machine every 300 ms for ever, while `status` said queued. The node now
   says that it has no room, and the leader tries the others in turn.
   Test: `a_submitted_driver_finds_a_disk_with_room`.
2. **One machine that reached no store stopped all checkpoints for good.** Its halos still flowed, so
   the job ran on: 14,000 iterations past its last checkpoint when the test gave up. Now a machine that
   alone spoils two checkpoints is left without work. Our first mend looked only at timeouts, but
   once the machine is off the ring its worker fails first. The second let a checkpoint begin before
   the work had moved, which cost another timeout. Such a machine also cannot restore, which took up
   to 51 s to find out each time, so it is now left out at the second such rollback, not the third.
   Test: `a_worker_cannot_reach_the_stores_that_it_must_restore_from`.
3. **`status` had no remark about a controller that could not vote yet.** The reason was set only after
   its first round of questions, and was cleared halfway through a swap. The guide says to replace
   controllers one at a time until there is no remark. At a load average of 500 a test did just that,
   wiped the second too early, and lost the quorum for good.
   Tests: `a_member_that_cannot_vote_yet_says_so_from_the_start`,
   `disks_are_wiped_after_the_log_was_compacted`.

Using the commands by hand found three more, each where two features that had tests met.

4. **A submitted job that was retried never ran.** The leader had stopped its driver, and still counted
   it as running. Test: `a_submitted_job_that_is_retried_gets_its_driver_again`.
5. **A damaged export could silently start the job afresh.** The import failed the job before Python had
   started, and the driver then found the name free. The test's Rust driver was quick enough to hear
   the error. Resuming now waits for the import. Test: `what_cannot_be_exported_or_resumed_is_a_clear_error`.
6. **`status` said that no controller led,** when the leader was a replacement that the `controllers`
   file did not list yet. Test: `a_lost_controller_is_replaced_at_a_new_address`.

No run gave a wrong answer or lost a saved checkpoint. Two failures were the tests' own: one looked
for "space" where the message says "the disk is full", and the soak tried to back up a folder that it
had just wiped (five controllers, seed 6, which passes with that mended).

## Soaks

Real processes on one host, with a load average of 100 to 370. Seeds 1 to 6 of each of the three soaks
with 100 faults, and seed 7 of two with 60 faults and 12 MiB partitions: 20 runs, no violation.

| Done | Seen |
|---|---|
| 902 kills, 424 pauses, 572 cuts, 121 damaged disks | 667 recoveries, 71 of them local; 306 leader changes |
| 357 jobs, 101 drivers that died | 10,025 answers; 5,123 checkpoints; 6,312 patches |
| 20,706 answers to keyed requests | 17,291 accepted, 1,972 refused, 1,443 unknown |

## A soak whose coverage was luck

The soak of local recovery must see a task run after one. It saw none in 2 of 13 runs after workers began to
share connections, against 0 of 10 without sharing, and no promise was broken. So we suspected the mesh, wrongly.
Real processes on a busy host, seed 1, with sharing switched on and off:

| | Shared | Not shared |
|---|---|---|
| Local recoveries in six runs, and in six more side by side | 56, 38 | 51, 48 |
| Of those, cut short by a rollback | 5, 5 | 7, 3 |
| Local, of 60 lone kills of the long job's workers, with no moves asked for | 54 | 56 |

In the side-by-side runs, a second fault came just before each recovery that was cut short, a move by the balancer just before each lone kill that rolled back,
and the cap on lost work held no job. The luck is in who is hit. Ocean kernels have no witness, the long job is moved
every 0.4 s and so nearly always rolls back, and a short job may have no task left. Of 51 local recoveries of
witnessed jobs, 7 showed no task: two came at the job's last iteration, and five were followed by a rollback within a second.

The random faults are as they were, and must still cause a local recovery. After them the moves end, and workers
of the long job are killed singly until three have been recovered from locally, through to the next
checkpoint. That must take at most twelve kills, and most that begin must end. Our first version failed with seed 3, whose
driver edits its graph all the time. So from the seventh kill on, the driver is held until all is saved.

## Can the tests fail?

Four bugs were planted by hand, once each.

| Bug | Result |
|---|---|
| Resume from the older checkpoint | 174 violations |
| Announce a replayed iteration | 9 violations |
| Forget some retry keys | Recorded within a second; we did not wait for the verdict |
| Acknowledge at two copies | **Missed** by pausing the third holder: a worker dials all its holders before it writes to any, so there were never two copies. Cutting off only that store gives 12 violations, and is now a scenario |

The mend for elections on slow disks had no test. `members_whose_syncs_take_seconds_still_elect_a_leader`
fails without the longer wait for a first reply. It passed, once each, without either of the mend's
other two parts, so nothing holds those.

## What faults cost

The benchmarks of `bench/recovery.sh`, on one host: real processes and faults, with emulated cores. The
32-core host was very busy (load average 140 to 300), and four series ran at once. Three runs, the
worst shown; all are in `recovery.jsonl` in 46e52b2. An
earlier series (`recovery-earlier.jsonl` in 46e52b2) was stopped when the load average reached 380.

| Fault | Aim | Worst | Earlier series | Calmer host, all three runs |
|---|---|---|---|---|
| Killed worker, until all run tasks again: 40 KB a worker | 1 s | 0.28 s | 0.20 s | |
| The same, 84 MB a worker | 1 s + data | 4.4 s | 1.5 s | 0.45, 0.78, 0.45 s |
| Silent machine: 40 KB a worker | 5 s | 3.3 s | 3.2 s | |
| The same, 84 MB a worker | 5 s + data | 4.2 s | 7.1 s | 3.27, 3.34, 3.38 s |
| Killed leader: longest time without a commit | 2 s | 0.80 s | **2.05 s** | 0.86, 0.59, 0.63 s |
| Silent leader | 2 s | 0.71 s | 1.6 s | 0.70, 0.70, 0.70 s |
| Rollbacks at those failovers | 0 | 0 | 0 | 0 |
| Rollbacks in 45 pauses of 1 s, of each controller, node and worker | 0 | 0 | | |
| Peak memory of a worker of 20 × 125 MB and 8 cores, over its state | 2.2 | 2.006 | | |

On the busy host the 84 MB runs spread from 0.9 to 4.4 s. The last column repeats them and the leader's
at a load average of 7 to 17, with a release build and two series at once
([recovery.jsonl](../bench/results/recovery.jsonl)). That host was not idle, and we did not time
the data apart. The memory runs had their stores on
tmpfs, and include no rollback.
