# Testing kept halos, reading ahead and rows that are added once

An independent tester (a model) tried these three changes on local clusters, on four CPUs of a crowded host, and compared each job with its reference run.
It found no wrong field and no hang. It found two ways in which a table loses rows with no message. [The first design was then taken out, and the second mended](rows-once.md), which the tester did not check again.

## Rows that are lost

- **A rerun drops new rows that equal another job's.** Two jobs each add `ok` to one table in each of ten steps. The first dies after three, the second runs whole, and the first is run again. The table has 13 rows, and should have 20.
  The rerun takes all that follows its first row for its own earlier text, and goes on comparing after it has caught up. Rows that held their step were all kept.
- **A rollback cuts rows that others added after a task died.** A task adds its row, and the cluster goes down before that task ends. Three rows that a shell added while the cluster was down were cut at the restart.
  So were all 20 rows of a second job, which ran and finished during the task. The record of an unfinished task covers the log to its present end. The rows are kept among the marks, but nothing says so.

## Rows that were right

A script wrote 24 logs for 120 steps: a partition's own and shared ones, reopened and kept open, with headers, with equal rows, and with rows that were flushed in mid-line.
Nine runs had 15 killed or paused workers, 14 rollbacks, 3 moves and 16 killed drivers, with and without a `State`. All their logs were exact.
Three more runs were resumed from an export. They lost no row, and repeated only the kinds that the known issues list: shared logs, equal rows, and a rerun of a resume.
Six runs with one shared log, unevenly fast partitions and a killed worker were exact too. So were a log that the script shared with a killed task, and a script that skips its finished steps.

## Halos that a step leaves current

Thirty-five random programs ran for 240 or 400 steps on four workers, and all gave the reference's digest. Each step read a field's halos, wrote the field and read them again.
The steps had nested branches, loops with breaks, subsets, swaps, padded writes, uploads and fetches, and changed among three bodies.
Twenty programs had automatic tiles and ghost zones two to four deep. For one of them, the shapes that its kernel got confirmed that the zones ran.
Workers were killed 75 times, drivers 22 times and leaders 9 times, and there were 54 requested moves and 18 resumes. The events show 61 rollbacks. Five programs ended before any fault.
One further run failed with a clear error, since the tester's script had deleted an export that the job still needed. It passed once the script kept that export.

## Reading ahead

The ocean ran with 3 MiB a tile on six machines, with drifting hot spots and a cap of 1.5 s. One node was stopped for over a second in each save, so that the job paused for its saves and new owners had time to read.
A fault struck as soon as a worker logged a read from stores, with no patch or rollback in the half second before. In a run without faults, such reads came 0.3 to 0.9 s before their patch.

| Struck | Killed | Paused for 2 or 5 s |
|---|---|---|
| The new owner, or its node | 8 | 9 |
| A worker that was not reading | 7 | 7 |
| Another machine's node, with its store | 6 | 6 |
| The leader | 7 | 11 |

All seven runs gave the reference's digest, after 30 rollbacks, 18 changes of leader and 105 patches. The other worker and the other node were drawn at random, so they were not always an old owner or a holder of the moving tiles.
Reads took milliseconds, so most faults fell between a read and its patch, and few can have fallen within a read.

## Tests that were changed

- The earlier `test_stray_writes.py` and `test_far_pointers.py` still pass against the new code, all 28 cases. The new ones add seals. `test_a_pointer_in_a_field` now leaves its pointer only in the step that uses it, and not in all earlier ones.
- The test of a branch's halos is as strict, since its field is now written first. It does not cover a branch that spoils halos which a block assumes. The random programs above could draw such branches.
- MPI's unrepeatable model sends its process id, and the failure that it expects is the same. The case `identity` no longer checks that `MPI_Wtime` advances, which the tests of clocks do.
- The controller's two deleted tests were of saves that drivers asked for, which are gone. The others now get their saves from an export, a suspension or a full ledger.
  They no longer check that `stencil why` names the wait for such a save, or that the driver's wait is explained beyond "is full". The test of a recovered log applies by hand an entry that no leader writes any longer.
- The balancer's test of sick machines wants one restart in place of two. Its model of pauses and of sickness changed too, so its earlier figures cannot be compared.
- The tests of files and logs are stricter: they compare bytes, where they compared sets of lines.

## Not tried

Halos with C or Fortran kernels, masks, folds, meshes, messages or edits; logs of compiled code; power cuts; cut links; memory while reading ahead; and separate machines.
