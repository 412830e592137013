# A task closes its files

## The problem

A kernel that kept a file open relied on one process running every task. Stencil imitated that with
extended attributes and shared offsets, for the modes and openers that it recognised. Ten scripts
of known issues showed what escaped: files emptied again by a new process, repeated headers and
seeks, lost buffers, and NetCDF records that two copies of the library overwrote.

## The options

- **Imitate more cases.** Each earlier fix made another bug: see [the repeated
  header](bugs/new-repeated-header.md) and [the readable file](bugs/new-readable-file-emptied.md).
  The buffers of installed libraries cannot be reached at all.
- **Stage every write.** That needs an emulated file system when libraries choose the paths, and
  `job.output` is such a sink already.
- **Refuse what cannot be right.** [The library](preloaded-library.md) knows each descriptor, so the
  first task that leaves a file open for writing is refused. This was chosen.

A log, which is a file that is opened to append, may stay open, and is flushed after each task.
gfortran's `position="append"` only seeks: in the prototype, two processes kept 20,000 of 40,000
lines. The library adds `O_APPEND`, with which they kept all.

Two tasks of one launch may not write one file, and a task may leave no program running. A program
that a native kernel had started also outlived its killed worker, and so ran beside the replay. The
node therefore kills a worker's process group.

## How it is tested

`test_generated_files.py` compares generated programs with plain Python, while it kills workers and
drivers. Starting processes is most of its cost, so 19 programs share a job. A program that the
driver starts can force a checkpoint, which would leave nothing to replay, so the test finds the
workers to kill from another thread. It fails if files are not put back for a replay, and if the
library does not note listings. Two milder planted bugs passed its first 20 seeds: a comparison of
checkpoints that was off by one, and a missing replacement for `unlink`.

Its first run of 500 seeds took 551 core-seconds, and five tests failed. In two, the test had to begin
with a launch or to apply a remedy. The others were wrong answers:

- Seed 140: a replayed task found a file that the driver had since made, and renamed it. A repeated
  task that changed a path was not compared.
- Seed 441: under plain `python`, a rollback undid what the driver's Fortran had written.
- Seed 160: the driver's Fortran renames a file over a task's, and the driver dies before it has told
  the job. Its rerun reads the later file, and prints 312 for 207. This one has no fix yet.
