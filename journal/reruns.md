# What a rerun forgot, and the work of a failed job

A hunt on real processes found six faults in [restarts](restart.md), and a new user lost a job that blew up. Each has a test in
`python/tests/test_reruns.py` or `test_failed_jobs.py` that was seen to fail before the fix. Looking for the siblings of each found five more.

## Comparing a driver that has skipped steps

After a restart point only the number of values in each block was compared, because a driver that skips numbers its kernels and encodes their
captured data differently. One that read another number from a file was accepted: its state said 1200 and its field 1096. Meanwhile a driver that
skipped nothing was compared byte for byte, so a comment above a kernel made it diverge. Both come from comparing an encoding instead of a meaning.

| Option | Verdict |
|---|---|
| Compare explicit arguments only | It misses a number that the kernel captures, which is how most scripts pass one |
| Reset the shipping state at each restart point, so that both drivers encode alike | Four times a second every kernel would be declared anew, and its template missed. Not built |
| Roll the job back to the point, and let the new driver issue those steps again | Values that were reported could change, and the saved checkpoint may be beyond the point. Not built |
| Compare the drivers' states at the end of the record | The old driver's state there is unknown, and pickles of equal states differ. Not built |
| **The driver gives each block a fingerprint of its meaning, with code apart from data** | Chosen |

Declarations of code, kernels and subsets are now never compared. A new driver starts with those that the job has, and sends what it has added once it
has caught up. That replaced three special cases for renumbered kernels. A Python kernel's fingerprint is the sequence of objects that its pickler
visited, so it costs no second pass unless the kernel reaches a cache. For a kernel that reads the loop's `step`, and so is pickled at every launch,
digesting that sequence took 29, 33 and 40 µs of the driver's 432, 493 and 634 µs a step (real, one busy host). Each half has 32 bits, so that the record's layout and old exports stay valid.

The price is that a changed parameter is now refused when a script with declared state is simply run again. It used to be accepted with a notice, but the driver then applied the new
value to steps that had run with the old one. An export is the way to change it.

A false refusal is also a fault, so one test runs a faithful driver that ships things in as many ways as I could think of. Reading and that test found these:

- A restored array is a view of the pickle's buffer, and a restored dtype or NumPy scalar is a copy. Both changed what was pickled.
- What a `functools` cache holds, and which attributes are sent, depended on steps that were skipped.
- A driver waits for kernels before it opens a file that they name. After a skip it had forgotten those names, cut its blocks elsewhere, and was refused for good. That was so before fingerprints too.

## Fields that an export left out

Only the first driver of a resumed job knew which fields were undefined. Putting the list in each restart point would have fixed the reported case, but the controllers need it too:
a second export passed off what the set-up had put in such a field as its contents. So the history notes the statement that first overwrites each. A partial upload and a
field that is no longer scratch had the same hole.

## A lost record

With every copy of a page deleted, checkpoints were still called saved, although no driver could use them.

| Option | Verdict |
|---|---|
| Only stop taking checkpoints | The history grows until the driver is held back for good, so a job that would have finished does not |
| Keep the record in the controllers as well | That is the growth which moving it removed |
| The leader sends each stored page to the driver | It adds the record's size to the driver's traffic, and leaves holes at each reconnection |
| The driver spools its copy to a file | It has no bound, but puts I/O in the session, which the simulator runs |
| **The driver builds its own copy in memory, up to 256 MiB** | Chosen. It has every statement and value already, so no traffic is added |

With declared state the driver keeps only the set-up and what follows the newest point. When nobody has a page, later checkpoints fail, and the last one that was reported stays.
I first let them go on unreported, so that rollbacks would stay short. Simulator seed 1000217 showed what is wrong with that: the reported one was deleted although no client had heard of a newer.
An unreported one is now accepted only when the history has grown so large that the job would otherwise stop, or to make an export that needs no record.

## A failed job

`export` refused a failed job, and hung after `retry`, since it waited for a fresh checkpoint from a job that had no workers. It now waits only for a job that is on its workers, or
for at most 30 s for a connected driver, and exports from the copy that is kept for a retry.

Exports of a script that waits for a value in each step held half a step, because the sequencer rests at that read. They now pause at the end of an iteration, as they did at restart points.
Ordinary checkpoints still fall wherever the job is, so a failed job's export may be inside an iteration, and says so. Deferring every checkpoint to a boundary would avoid that, and
would let any failed job with declared state be edited freely. It was not built, because a deferred checkpoint would have to be forced whenever the cap on lost work runs out.

The Slurm script deleted the stores whenever it ended. Now each node deletes its own only if the batch script has left a marker, so whatever kills that script leaves them in place.
Kept stores would be useless without a way to start them, which is `STENCIL_RECOVER`.

## Output

A resumed job wrote records again in place while readers could see them. I first had its driver shorten the store before its first record. A fault test rightly failed:
after the loss of a cluster, an unchanged script took back records that readers had seen. Only the workers can tell whether a record changes, so the driver now prepares the shorter
metadata, and a worker renames it into place before it changes a byte of a visible record. A rename can happen only once, so no lock is needed.

The sibling was worse: with declared state, an edited set-up silently replaced the first record, which the exported run had written.
