# An MPI resume checks everything before it changes anything

## The problem

A resume fenced off the earlier job, undid its files, compared them, and then tried the images. Each later step could refuse, after the
earlier ones had done harm. And a long file was compared by a length and a time that the undoing had just set.

## The order

An iteration has four phases: check the images, undo the files, restore the ranks, and run. The undoing begins with a plan that only reads.
A job that an earlier release began has three launches in its log, so its driver goes on issuing those. It knows such a job by the lack of its variables in the store.

## Knowing a growing file

The store keeps a hard link and a length, so any other writer changes the kept contents.

| Option | Verdict |
|---|---|
| Compare with the last length and time that ranks listed | Exact for a job that finished. A job that is cancelled or killed has written since, which is the usual end of a Slurm job. Kept, to avoid discarding another run's file |
| Have ranks renew a lease while they write, and compare the file's time with it | Not built. A file server sets the time when the data arrives, so sound files would be refused, with no remedy |
| Hash samples of the file | Not built. It misses an edit between the samples |
| Have rank 0's worker hash the files once it learns of an export | Not built. It learns up to 30 s late, and the job may be over by then |
| Hash before the first write in each period | Chosen. A rank keeps the hashes of unchanged blocks, so it reads each byte of a growing file once. Files that are never written again cost nothing |

A rank reads the whole file again if another rank noted the last checksum, or if a move began a period without saving it.
The first period notes no checksums, since no export needs them, and appending to a huge old file should not read it.

## What cannot be mended

An export holds no outputs, and a model may read any file that it has written. So with an earlier output gone, no resume can be known to be right beforehand,
and [the ranks must check as they go](bugs/mpi-resume-needs-every-output.md). A resume that succeeds writes the later files anew, and the later exports need the old ones under the same names.

## A wrong guess

At first a file counted as another run's if any rank had listed it since its last change was noted, and it now differed. The seeded test of faults
then had a sound resume refused: one rank had been saved for a move, and another had written afterwards in the same period. Now the lists count only once
the driver has marked a later checkpoint, or the job's end.
