# Sealing a native kernel's inputs

## The problem

Every task's inputs were hashed twice, which made memory-bound kernels take up to twice MPI's time.
[Our first cure](unhashed-inputs.md) cleared each place where a writable pointer could hide. A tester kept finding more places, so it stayed behind a switch. Its code is in commit 97e08a27.
Our machines have no protection keys. We wanted a default that needs no list of hiding places.

## What a change of protection costs

In a C prototype, each thread opens four blocks with `mprotect`, computes for 2 to 6 ms, and seals them. All threads begin together, as tiles do. These are microseconds a call, on a busy virtual host.

| Threads | In the call itself | Opening, with the wait for others | Sealing, with the wait |
|---|---|---|---|
| 1 | 4 to 13 | | |
| 8 | 41 to 72 | 275 to 495 | 44 to 153 |
| 32 | 109 to 211 | 3,300 to 3,900 | 720 to 1,370 |

The ranges cover blocks of 0.6 to 8 MiB, on whole huge pages or not. **The size hardly matters.** We infer that the cost is an interrupt of about 6 µs for each core, sent under one lock. Opening sends them too.
So a cycle's cost grows with the square of the cores. The quarter-degree ocean would need some 770 calls a step, which is 150 ms under that lock, and its step should take 100.

## The options

| Option | Evidence | Verdict |
|---|---|---|
| Open each output only for its task | The table above | Too slow on many cores |
| The same on whole huge pages | 275 µs to open against 495, on 8 threads. It wastes up to 2 MiB a tile | Too little |
| A spin lock before the call | 300 µs against 480 on 8 threads, and worse on 32 when its holder lost its CPU | Not built |
| Dropping the pages' mappings first, so that the interrupts need no lock | The prototype's cycle took half as long. In the worker, `7ms` took 18 to 24 ms against 15 to 16 | Worse |
| One call for all tiles of a field | Reasoning. Tiles are in different steps, and the worker fills an input's margins just before its task | Not built |
| A mapping that only the worker writes through | Reasoning. Its addresses would be left on stacks, which is the first design again | Not built |
| Keeping a hash from one read for the next | Reasoning. It saves a pass only where an input is read again unchanged, and seals remove both there | Not built |
| Sealing only constants | "Constants" below | A part of the design |
| **Sealing any block once its hashes have cost as much** | Below | **Chosen** |

## The design

One rule holds: **whenever any address of an input is writable, its task has a hash of it** (`kernels/src/native/guard.rs`).

- A block of eight pages or more has its pages to itself. *Sealing* makes them read-only in the worker's writable mapping, as they already are in [the view](input-guard.md) (`kernels/src/arena/seal.rs`).
- A mutable borrow of the block opens it. So no part of the worker needs to know of seals, and one that wrote in another way would crash rather than weaken the check.
- A store to a sealed block fails its task before it lands. A library with state gains as much as any other.
- A block is sealed when the bytes hashed since its last change reach a price. That is 64 KiB for each core and one more, times the cores that would queue. No clock is read.
  A block that is read a second time unchanged is taken for a constant, and pays for no queue. Each opening doubles its price, up to the full one.
- Seals serve only a library that calls nothing but [the functions that a twin may](checking-every-task.md#what-has-no-twin). Any other's inputs are opened and hashed, as in 82057b98.
- At most 8,192 blocks are sealed, since Linux limits a process's mappings. The rest are hashed.

The regions of the first design stay. They keep constants off the huge pages of changing fields, and a wild index out of other fields.
Own pages waste 2 KiB a block on average, and at most an eighth of it.

## A quicker hash, which we withdrew

[We had inferred](unhashed-inputs.md#results) that inputs are hashed as fast as they arrive. That holds only outside the caches. These are GB a second on one core, each the best of ten.

| Bytes | XXH3 | CRC-32 | One round of AES a block | **Two rounds** | Only reading them |
|---|---|---|---|---|---|
| 16 KiB | 43 | 47 | 168 | 92 | 214 |
| 512 KiB | 41 | 54 | 176 | 96 | 169 |
| 2 MiB | 41 | 50 | 89 | 88 | 91 |
| 200 MiB | 25 | 20 | 24 | 26 | 25 |

After one round, a change of one byte can be cancelled by a change of four in the next block. So commit e8ffda5f used two, with a key of zeros.
**An independent tester (a model) broke it in ten minutes.** A state whose 16 bytes are equal stays so, and each lane then holds one byte. So one `memset` in 256 of a uniform input passed with no error.
Our own tests of single bits, swaps and signs had passed. Another key would mend that case, but a home-made hash is a weaker promise, so XXH3 is back. [The gain that we gave up](#the-finished-design) is a quarter of the time of short tasks.

## Results

Milliseconds a step on a virtual host of 32 AMD EPYC cores, in three turns. The ocean has all 32, and the C cases eight. One build with switches gave all columns, and every digest agreed.
Other tenants held up its CPUs for 101, 31 and 10 s in the three turns, so only large differences count. The price of a changing block was half of today's.

| Case | MPI | Hashing all | Sealing constants | Sealing by price | No check |
|---|---|---|---|---|---|
| `7ms` | 13.4, 16.7, 14.1 | 30.3, 29.5, 24.1 | 22.8, 18.1, 25.4 | 14.9, 16.0, 15.1 | 14.9, 15.3, 11.7 |
| `land` | 19.8, 12.7, 10.2 | 16.0, 12.7, 15.0 | 11.0, 14.5, 14.1 | 10.5, 15.3, 14.1 | 11.1, 10.4, 9.9 |
| `stages` | 125, 146, 131 | 172, 191, 162 | 185, 144, 190 | 201, 163, 200 | 117, 127, 100 |
| Ocean, 1/2° | | 65, 40, 52 | | 49, 47, 50 | 44, 39, 35 |
| 1/4° | | 213, 215, 173 | | 199, 195, 141 | 186, 170, 108 |

`stages` made about 1,000 calls a step and gained nothing by them, so we doubled the price.
In profiles, hashing by XXH3 still took 11% of all cores' time at 1/4°, and 30% in `land`.

### The finished design

These are three turns of commit 8d42116e on another such host, held up for 2, 23 and 18 s. The ocean's MPI is the tuned driver, and every run gave MPI's digest.
That commit also has a quicker schedule of short tasks and a better pool of halo buffers, so only the last two columns show one change by itself. There was no time to run the other rows again with XXH3.

| Case | MPI | 82057b98 | Seals, and the withdrawn hash | **Seals and XXH3** |
|---|---|---|---|---|
| `0.1ms` | 0.141, 0.136, 0.159 | 0.429, 0.403, 0.513 | 0.222, 0.216, 0.253 | 0.300, 0.261, 0.293 |
| `7ms` | 9.47, 7.95, 9.04 | 18.2, 15.7, 23.5 | 12.3, 11.4, 13.3 |  |
| `land` | 6.76, 6.79, 8.08 | 9.55, 8.89, 12 | 7, 8.33, 9.26 | 8.0, 8.45, 10.2 |
| `solver` | 0.162, 0.164, 0.163 | 0.472, 0.468, 0.459 | 0.331, 0.276, 0.296 | 0.315, 0.398, 0.382 |
| `stages` | 90.6, 86.9, 99.7 | 120, 121, 138 | 97.3, 94.3, 111 |  |
| Ocean, 1° | 5.96, 6.69, 7.73 | 18.3, 19.7, 22.9 | 10.3, 16.6, 14.3 |  |
| Ocean, 1/2° | 21.4, 25.9, 24.7 | 56.6, 60.4, 65.2 | 38, 50.4, 45.4 |  |
| Ocean, 1/4° | 86.2, 92, 103 | 167, 187, 207 | 123, 140, 155 |  |

By itself, the AES hash gives these ratios of medians: 0.76 on `0.1ms`, 0.77 on `solver` and 0.99 on `land`, whose tiles come from memory.
**Every target is missed.** 9819ecfa, which had no check, was not timed again. By [its earlier ratios to MPI](unhashed-inputs.md#results), we have won its time back on `0.1ms`, about matched it on `stages` and at 1°, and take 1.2 to 1.5 times as long on the rest.

This is where all cores' time went, in percent, in one profile each, with the withdrawn hash. The limit is the kernels' own share.

| Case | Kernels | Hashes | Linux, mostly for seals | Halos and land | Engine and calls | Waiting |
|---|---|---|---|---|---|---|
| `7ms` | 56 | 0 | 19 | 2 | 1 | 21 |
| `land` | 51 | 24 | 1 | 16 | 4 | 4 |
| Ocean, 1/4° | 50 | 8 | 1 | 22 | 10 | 9 |

## What stands in the way

Tiles that change in every step, and are too small to pay for the interrupts, are still read three times. Only a change of rights that stays on its own core would end that: protection keys, or a process for each core.
Larger tiles pay in the queue instead: the eight tasks of `7ms` make 64 calls at the start of each step, and half of Linux's share is spinning for the lock.
If a tile's fields lay side by side, one call could serve several, and `7ms` would need a quarter of them. We did not build that.

## System calls that Linux refuses

Linux refuses a system call on read-only memory with no signal. An independent tester (a model) showed that `stat`, `getcwd`, `aio_read` and a thread's `read` then passed in a library that links to an installed one, where 82057b98 gave writable inputs and failed the job.
Such a library again gets writable inputs, unless its own code imports only functions whose refusal is noted. No library that imports `stat` gets seals.
Writable inputs for all of them would be simpler, but [a kept pointer could then change another tile unseen](bugs/kept-pointer-to-an-input.md). So one case that 82057b98 caught remains: an installed library's own call other than a read, outside the audited tasks.

## What is still missed

In a library with no twin, three writes through a kept pointer are unseen if their target is not sealed: to another tile, to a field that the task lacks, and one that is undone. 82057b98 missed them always.

A seal does not stop what bypasses this process's page tables, where a hash might have shown it: a device that writes to pages which were pinned earlier, or another process that maps the arena.

## Wrong guesses

- We first gave seals to every library but those that call `mprotect` or `madvise`. The tester showed that Linux refuses a system call on a sealed tile with no signal, so `read` in a thread, `aio_read` and `getcwd` passed where a hash had failed them. A list of harmless functions replaced the list of harmful ones.
- We expected two cheap calls on whole huge pages, and that opening would interrupt nobody.
- Canaries were planted through a shared borrow, so the first build crashed on any output that had been sealed.
- Hiding land borrowed a field mutably even to find that it was zero, which would have opened a seal for every band.
