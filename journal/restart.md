# Restarting from state, and a record that lives in the stores

## The problem

A driver recovered by running from step 0 against a byte-exact record in the controllers' replicated state. Users found four faults in that:

- Six fetches of one 1440 x 1080 field passed the record's 64 MiB. No driver could then be restarted, and `export` still succeeded.
- A comment at the top of the script changed a kernel's pickle, and so the export refused to resume.
- Each controller grew by about 50 bytes an iteration, and catching up went through the log, statement by statement.
- An export was a folder of packs and a dump of private types, whose version changed with any renamed field.

## Where the record goes

A script that declares nothing can only be brought back by giving it its old answers, and those are unbounded.

| Option | Verdict |
|---|---|
| Keep nothing, and recompute from step 0 | A killed driver would cost the whole run, an export would be worthless, and a wrong script would destroy a saved checkpoint. Not built |
| A hidden field, saved with each checkpoint | It would sit in a worker's memory, and be written again whole each time. Not built |
| The driver writes its own record to the stores | Its last entries die with it, so a checkpoint could not be acknowledged without a live driver. Not built |
| **The state machine appends an entry at each commit, and the leader moves full pages to the stores** | Chosen |

Pages are ordinary packs, so checksums, scrubbing, repair and deletion came free. They have one size, so the replicated state holds one number for all of them,
and a place in the record is a sum that every mark already carries. Appending at the commit means that `retry` never has to shorten the record.

Comparing moved from the controllers to the client. Catching up therefore writes nothing to the log, and the controllers can forget old values:
a driver sends any value that it already knows as a literal, and digests are taken after that substitution, so they do not depend on timing.

### Measured

Real processes on one busy host, three machines, a C kernel with a sum in each iteration, and a checkpoint every 2 s
(`bench/restart.py`; [all runs](../bench/results/restart.jsonl)). Each cell gives the range of three runs at 100,000, 500,000 and 1,000,000 iterations. The three builds ran side by side.

| | A controller's disk, MiB | Its memory, MiB | A new driver catches up, s |
|---|---|---|---|
| 80b0278 | 4, 24, 66-67 | 44-49, 90, 141-147 | 0.7-1.2, 3.5-10.5, 6.3-27.4 |
| Nothing declared | 5, 15-16, 16-17 | 50-55, 83-91, 107-109 | 0.8-1.3, 2.9-4.6, 4.9-5.8 |
| Declared state | 4-5, 15, 16-18 | 51-52, 85-89, 97-110 | 0.3-0.5, 0.4-0.6, 0.5-0.7 |

At 4,000,000 iterations with declared state, the figures were 17 MiB, 123 MiB and 0.4 s. Without it, the stores gain 63 bytes an iteration, and catching up goes at the speed of the Python loop.

After all this, the controllers' disks still grew by 45 bytes an iteration. Most of the original growth had never been the record: it was the log, which was compacted only at 64 MiB.
A steady stream of small entries is now compacted at 4 MiB.

| One run each, unless there is a range | 80b0278 | Now |
|---|---|---|
| A fetch of 12 MB in a loop | 0.03 s, unrecorded | 0.23 s |
| A new driver after 40 such fetches | Refused from the sixth on | 2.7 s; the controllers' disks level off at 270 MiB |
| Checkpoint and export of 1,200 MiB, even tiles | 5.3 s | 5.9-15 s, the longest when the host was busiest |
| The same, uneven tiles | 7.0 s | 20 s |
| Resuming from it | 6.7-7.8 s | 1.6-1.9 s, since nothing is copied to the stores first |

## Restart points

A point is a statement with the driver's pickled variables. Unlike every other statement, it may come at any time. That is safe because a new driver always starts from the
newest point and makes none while it catches up, so no point ever lies in a stretch that is compared.

The driver runs up to 8,192 statements ahead, which can be minutes of the workers' time. Points that were spaced by the driver's clock would bunch, so they are spaced by the
measured rate of commits, and take at most 2% of the time. Ordinary checkpoints ignore points. Only for an export does the sequencer pause at one.

**An undeclared variable must not be lost.** The options were to trust the user; to make the loop's body a function, which stops rebinding but not `history.append`; to save
every variable, which cannot write a function's locals back; or to check. We check, at every point, that each variable which the bytecode may still read hashes as it did when the
loop began. A failed check raises nothing: it warns and makes no point, so the driver falls back on the record, and the answer is right either way.
Without liveness analysis, every temporary would have been a false alarm, and a large initial array would have been hashed each time.

## Exports

A resumed job used to be the old job under a new id, with its packs copied into the stores. It is now a new job that declares everything itself and launches a kernel that reads
Zarr by field name, as a lab's model reads its restart file after initialising. Edited code, new fields, other tiles and any number of machines all follow from that, and the export needs no code and none of our types.

Zarr's chunks have one size, and tiles may differ by a cell. Several machines writing into one chunk file is unsafe on NFS, and a rectilinear chunk grid is an extension that we could not count on readers having.
So uneven tiles are staged as files and assembled in a second pass, which doubles the writing. Even tiles are written once.

## Wrong guesses

- I meant to compare the statements after a restart point exactly. But a driver that has skipped declares its kernels in another order, and ships captured data
  differently. Only the shape of blocks was compared there, which [let wrong answers through](reruns.md). Declarations also used to cut the open block, which made even the shape depend on what had been declared before.
- I let an export take the saved checkpoint if the job had not moved since. With a driver that sleeps, that was often not at a restart point, and the edited script was refused.
- The simulator found two cases that I had not: a job that ends while its new driver is disconnected loses its pages, and that driver waited for ever; and faults can destroy all three copies of a page while the
  checkpoint is written again from live workers. The first driver is now told that the job has ended. The second waits and says why, which is the price of moving the record out of the controllers. A running driver [now repairs that](reruns.md#a-lost-record).

## What is left

- A job with fewer than three machines saves no checkpoint, so its controllers keep every statement, up to 512 MiB. It then takes a [provisional checkpoint](suspicion.md).
