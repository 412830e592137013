# A rerun changes only what it has itself reset

## The problem

Restart points hold the small files that a script writes before its loop and replaces in it. An attempt to break
[the ledger of files](ledger-of-files.md) read how they were put back: by writing to the path, or removing it, whatever was there.
These cases follow from that code, and each of the first four now has a test.

| Script | What a rerun or a resume would do |
|---|---|
| Points a link at each season's forcing in turn | Write summer's data through the link, over winter's |
| Makes a file only if it is missing | Overwrite or delete the user's later edit |
| Runs under plain `python`, beside a program that writes in the same folder | Overwrite that program's file |
| Keeps a small NetCDF file open | Change it under the library |
| Is killed as the file is put back | Leave half of it |

## The options

| Option | Verdict |
|---|---|
| Put nothing back, and withhold restart points | Safe, but a status file would cost a long job all its points |
| Put back only over the first driver's bytes, as 2c8e4fa did | Silently wrong if the set-up writes a time, and it still writes through links |
| Put back only what this process has made, by renaming | Chosen |

A link is saved as a link. No point is made while a changed file is open. Under plain `python` a change may be another process's: the first
driver's bytes are then replaced, and any others are refused. A copy is kept unless the process is known to have written the first driver's bytes.

## A script that reads what it later replaces

A counter in a file was raised again by each rerun. To refuse every read of a file that the driver changed at a later place would refuse
an ordinary cache, since a change is stated up to a block late. So the first driver states the fact itself: it has replaced a version
that it had read. A rerun that reads that path, and has not written it first, is refused. Rewriting the same bytes does not count, up to 1 MiB.
Reads before the job opens are kept, and judged as it opens.

A library's update in place is not judged. Writing a NetCDF record by its index may be repeated, and adding one at the end may not,
but both open the file alike.

## After the job

Nothing records what a script writes once its job has finished. Its rerun may therefore replace only a file that it has made itself,
or that is as the ledger last saw it. If no disk takes a submitted script's last fetch, its job now stays open until the script ends
or opens another. [An earlier trial](bugs/new-rerun-clears-a-finished-output.md) was undone because the rerun of a live job could delete its output, which the ledger now prevents.

## A resume

An export names the version of each file that tasks both write and read, and the resumed job's first reader must find that.
Copying the files into the export would need them as they were at the checkpoint, on a machine that may not see them.
The list lies among the kernels' hashes, since the description is in the controllers' log and cannot gain a field.

## Compiled code in the driver

Such code cannot wait for a save, and a rollback would undo its change to a task's file. So each launch of a writer is saved.
That now applies only if the library, or one that it needs, links to a function that takes a path.

## Speed

Steps a second with two launches on four tiles, on two cores of a host whose load was about 80. The driver's processor time for a step is in
brackets, in microseconds. The new figures are of a development build, after caching the test of whether a frame is the user's.

| Job | 2c8e4fa, two runs | Now, two runs |
|---|---|---|
| No files | 2,317 (27); 3,581 (34) | 4,044 (26); 4,505 (31) |
| The driver appends to a log | 3,592 (65); 7,205 (38) | 2,041 (110); 5,380 (102) |
| Kernels read forcing | 2,429 (35); 3,069 (32) | 835 (42); 872 (31) |
| Both | 2,918 (86); 2,171 (53) | 1,043 (147); 935 (132) |

The ledger's entry gave 255 and 284 µs for the log, with another script and load. What remains is on the workers: the driver is nearly idle
when kernels read forcing. The likely cause is the round trip from a host to its worker at each `open`. It has not been removed.
