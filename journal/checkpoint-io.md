# Writing checkpoints cheaply

Every core is busy with tasks, so a checkpoint's CPU time comes out of goodput, however well it
overlaps. Twenty partitions of 16 MiB on 8 cores, saved every 50 s, may take 12.8 CPU s/GiB for each 1%.

All figures are real, from `cargo run --release --example checkpoint_cost`: one writer and three
stores in one process, over loopback with TLS, onto one ext4 disk of a 32-core virtual machine. They
count all three copies, but not the kernel's own threads, which flatters the page cache. **The host was
very busy** (load 30 to 400), so options were run alternately, and the ranges hold every run.

## The page cache

320 MiB, unpaced, nine saves and three restores each, at a load of about 30:

| Files | Save, CPU s/GiB | Save, s | Restore, CPU s/GiB | Restore, s |
|---|---|---|---|---|
| Cached, and left there | 8.1–18.3 | 1.4–2.1 | 2.7–3.4 | 0.5–0.8 |
| Cached, dropped after the sync | 6.4–11.3 | 1.0–1.9 | 2.2–3.6 | 0.5–1.0 |
| Direct writes, cached reads (`deba68b`) | 5.5–7.1 | 0.8–1.3 | 3.6–5.3 | 1.1–1.4 |
| **Direct writes and reads**, 2 MiB at a time | 5.8–7.3 | 0.8–1.4 | 1.8–2.6 | 0.6–1.0 |

At a load of 400 the first three took 9.5–20.2, 8.7–12.0 and 5.8–8.6 CPU s/GiB to save. The cached rows
are `deba68b` with `set_direct` switched off, which is also what a file system without direct I/O gets.

I expected direct writes to cost us the fast local restore that a warm cache gives. With cached reads
they did, but direct reads won nearly all of it back. Direct reads matter more for the scrubber, which
never stops: through the cache it would have cost about half as much as the checkpoints (projected).

Later runs took 4.4–6.2 CPU s/GiB, and 4.0–4.9 when paced over 5 s. So the job above pays **0.3–0.6%**
(projected). That leaves out the worker's copy of partitions that are written while they are shared,
and a real network's cost. 10,000 partitions of 1 KiB took 6.0–7.2 CPU s/GiB, and 20 of 125 MB took 4.9
and 5.6 s. That run's peak memory was 2.006 times the state, of which 2 is the state and its restored
copy, so the transfers themselves hold next to nothing.

## Priority

Transfers [no longer lower their priority](cheap-saves.md#priority).

The obvious choice is the lowest priority. 40 MiB, on two cores that each also ran a spinning process:

| Niceness | 0 | **5** | 19 |
|---|---|---|---|
| Save, s | 0.23, 0.40 | 0.38, 0.55 | 6.2, 6.5 |
| Restore, s | 0.12, 0.13 | 0.25, 0.37 | 4.5, 3.9 |

At 19, 320 MiB would take 50 s (projected), which breaks the cap on lost work exactly when the
scheduler does its job best. The CPU time is the same either way. We use 5.

## What made no difference

Chunks of 64, 256 and 1,024 KiB took 4.8–5.9, 4.4–6.2 and 3.9–5.8 CPU s/GiB. I had guessed that the
large ones would fall out of the cache and lose. We keep 256 KiB, which is a 3 ms step at the usual pace.

## Not tried

A path without TLS for the copy on the worker's own machine would save perhaps a fifth, for a second
way of storing. Chain replication would cut what a worker sends by half, but each machine also forwards,
so no link gains, and one slow holder stalls those behind it.
