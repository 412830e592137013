# Cheaper saves

**Problem.** A checkpoint took 5.9 CPU-seconds a GB, against a floor of 2.7 that was summed from its parts. Its copies were read again only after the last was written,
which added 5.8 s at 2.4 GB a worker. And a job of that size kept 2% of its pace [under churn](churn.md), where it needs saves of 4 or 5 s.

## Where the time went

A profile of `checkpoint_cost` (one writer and three stores, paced at 100 MB/s) showed no single peak. Copies of memory in user space took 13%, encrypting each chunk three times 7%,
pinning pages for direct writes 5%, and waking threads over 12%. Hashing took 5%, so we left it alone, although we had expected repeated hashing to matter.

Each row adds to the one above. The figures are **real**, in CPU-seconds a GiB, for two saves of 320 MiB each. The host was shared, with a load of 20 to 35, so the builds took turns, in two series.

| Change | First series | Second series |
|---|---|---|
| Before; the copies are not yet read back | 6.0, 6.2 | 6.3, 5.6 |
| Seal each chunk once for all holders, and open it in place, outside TLS's record layer | 4.4, 5.0 | |
| Read behind the writer, and use huge pages for direct transfers; the reading is included from here on | 5.1, 5.0 | 4.1, 4.6 |
| Wake a session once for each MiB, from a runtime of its own | | 3.4, 3.4 |

With the first two changes, waking threads had grown to a quarter of the profile. Each arriving segment woke the store's listening thread, which then woke the session. Now a session watches
its own socket, and sets `SO_RCVLOWAT` while the pack's header promises enough bytes. The sender's bursts are as small as before, so halos wait no longer behind them.
[An earlier trial](checkpoint-cost.md) of reading seldom had made TCP ten times slower. This differs in that the system knows of the wait, and makes room in the socket.

Fresh huge pages for each file then took 13% of the stores' time to clear, so a process kept up to 16 blocks. That change was not timed by itself. It now [keeps them all](stalling-stores.md).

A whole cluster of three machines with 380 MB each, with sleeping tasks, a save every 12 s, and a host load of 190 to 260. Each row has the last three of four saves in one run.
The worker's figure includes its copies on write, and is the difference of two noisy numbers.

| | CPU-seconds a GB | Of that, the stores | From the last write to the acknowledgement | A worker's peak |
|---|---|---|---|---|
| Before | 6.4, 4.9, 4.4 | 4.1, 3.2, 3.0 | 1.2 to 1.3 s | 892 MB |
| Now | 3.6, 3.3, 3.5 | 1.9, 1.7, 1.8 | 0.09 to 0.14 s | 899 MB |

A worker's first save costs more, from 0.5 to 10 CPU-seconds a GB more in our runs, before and after alike. Its copies on write then touch new memory, which is dear on this virtual machine.

## At full size

One run on a quiet virtual machine of 32 cores, with three workers of 2.4 GB, whose stores shared its one disk. The job was paused for both saves. The earlier build was not run there.

| Save | Time | To the acknowledgement | CPU-seconds a GB: worker | Stores | Total |
|---|---|---|---|---|---|
| First | 29.8 s | 0.03 s | 7.4 | 3.0 | 10.4 |
| Second | 12.0 s | 0.03 s | 2.2 | 3.1 | **5.3** |

**So the aim of 3.5 is met at a sixth of the size, and missed here.** We have no profile of this run, and do not know why its stores took 3.1 where the smaller ones took 1.8. The times were sampled every 0.2 s.
A worker peaked at 5,023 MB, which is 2.08 times its state.

## Reading behind the writer

[An audit](bugs/audit-1-copies-never-sound-at-once.md) corrupted a copy while its checkpoint waited for another, so a reading during the write is not enough by itself.

| Option | Verdict |
|---|---|
| Read behind, and check only presence at the end | Not built. It would miss the audit's corruption |
| Read each pack as soon as it is synced | Not built. The last pack can be half of a worker's state |
| **Read each block back and compare it, and check the file's inode, length and time at the end** | Chosen |

The file's time is also checked before each block is written, and is set back by 2 s at the end, so that a later write shows even on a coarse clock. If anything is amiss, the pack is simply read whole as before.

**What this gives up.** Rot in the medium changes no file's time. If it strikes a block between its reading and the acknowledgement, the save no longer notices. That window was the time of the
second reading, about 6 s at full size, and is now the time of the save and at most 30 s more. Nor does it notice a write by another program that hides its time, or that coincides with one of the store's own.
Inherited packs, packs that have waited for 30 s, and saves of at most 64 MiB a store are read again as before.

## Priority

Transfers ran at a niceness of 5, and only a privileged process could undo that for an urgent save. We could have kept two sets of threads, and moved a save between them. But a paced save needs
the same CPU time whatever its priority, and [two](checkpoint-cost.md) [trials](full-size-checkpoints.md) of still lower priorities had gained nothing. So the lowering is deleted, and the pace is the only restraint.
Where cores are pinned, tasks have the lowest priority anyway. What this costs unpinned tasks that fill every core was not measured.

A worker's shards now also go out on up to four threads, where one thread had sent them all. [The churn runs](churn.md#with-cheaper-saves) have both changes together.

## Not tried

A path without a cipher for the worker's own machine would save one decryption and one TCP transfer, about a sixth, for a second way of storing. A hash with wider vectors would save about 0.1 CPU-seconds a GB.
Restoring gained only what the bulk frames give (1.8 to 1.65 CPU-seconds a GiB). Much of the rest is the first touch of new memory.
