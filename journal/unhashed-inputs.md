# Guarding a native kernel's inputs without reading them

[Seals](sealed-inputs.md) have replaced this design. Its code is in commit 97e08a27.

## The problem

[Every task's inputs were hashed twice](bugs/stray-write-to-an-input.md), since [the read-only view](input-guard.md) sees no store through a pointer to an output.
An independent tester (a model) found that this took 78% of a core for a memory-bound kernel, and 20% of all cores' time in the quarter-degree ocean.
The cure had to work with no protection keys, which our AMD virtual machines lack.

## The options

| Option | Evidence | Verdict |
|---|---|---|
| Protection keys, with a region for each field | That tester's prototype, on Intel: `7ms` took 13.1 to 13.9 ms a step, against 12.1 to 13.6 with no check | Not built. It needs a second design for hosts with no keys, and that one is as fast. Keys would catch more: see the last section |
| `mprotect` around each task | [Ten times the step](input-guard.md#the-options) on small tiles | Too slow |
| A new address for each task's outputs, unmapped afterwards | Reasoning. Each unmapping interrupts every core under one lock. At a guessed 30 µs, the one-degree ocean's large outputs alone would hold that lock for a whole step | Not built |
| Unmapping a whole alias now and then | Reasoning. A tile is read just after it is written, before any such moment | Not built |
| Hashing only fields that change | The tester: 25.5 to 28.0 ms on `7ms`, against 33.2 to 35.3 | Too little |
| A quicker hash | Below | Kept for what is still hashed, since it costs no code |
| Skipping hashes while a library's variables are unchanged | The tester: as fast as no hash, but a pointer that was left on the stack escapes | The start of the design |
| **That, and clearing every other place where a pointer can stay** | Below | **Chosen** |

## The design

Hardware with no keys cannot cheaply take an address back. So a task skips an input's hash only if it can come by no writable address for it (`kernels/src/native/guard.rs`).

- **Its own pointer** is in the view, as before. A store there hashes the inputs of all running tasks before the view opens, and tasks that begin meanwhile hash theirs.
- **An index from an output** cannot reach it. The arena has 32 regions, with 32 GiB between them, and fields take 31 of them in turn. An input is hashed if it shares a region with anything that the task may write.
  A field's region follows from its number, so it never moves, and the copy for a checkpoint stays beside it. Each region may leave one huge page partly unused, which is at most 64 MiB a worker.
- **The library's memory** holds no pointer while it equals the snapshot that [twins](checking-every-task.md) already keep. A library with no snapshot is hashed, as is one that opens files.
- **The stack** is cleared (`leftovers.rs`). Its depth is known exactly: it can grow only by a page fault, so one `getrusage` a task says whether to ask `mincore` again.
  A deep stack is given back now and then. While it is deeper than twice the inputs, or those are under 16 KiB, hashing is cheaper and is used.
  The worker's own code handles inputs' writable addresses, so a kernel's request for an input also clears the frames that it used.
- **New blocks** from `malloc`, `realloc` and `new` are cleared. A library that uses another allocating function is hashed.
- **Fields** could hold an address. Every task's outputs of 64-bit integers are searched for one, and so are its arguments. Once one is found, the worker hashes everything.
- **Samples** still hash all inputs, and search outputs of every type: a kernel's first four tasks on a core, its 16th, 64th and 256th, and one in 1,021.

A stack with a protected floor would need no system call. But a signal that arrives near the floor would kill the worker, so we did not build it.

## Results

Milliseconds a step on a virtual host of 32 AMD EPYC cores, in three turns. The ocean has all 32 and the tuned MPI driver, and the C cases have eight. Every run gave MPI's digest.
Other tenants held up its CPUs for 72, 37 and 13 s in the turns of all columns but 82057b98's, which lost under 3 s. One build with switches gave the last three columns, and had the second pool. [The ocean was timed again](halo-pool.md#the-choice) with the third.

| Case | MPI | 9819ecfa | 82057b98 | The quicker hash for all | **This design** | No check |
|---|---|---|---|---|---|---|
| Ocean, 1° | 8.3, 7.7, 9.2 | 16.2, 16.0, 18.3 | 18.8, 18.0, 21.0 | 19.3, 16.2, 15.6 | 18.9, 16.7, 17.1 | 15.7, 14.4, 19.2 |
| 1/2° | 25, 26, 26 | 38, 45, 39 | 58, 54, 57 | 72, 46, 44 | 57, 42, 49 | 82, 35, 35 |
| 1/4° | 105, 93, 97 | 127, 128, 123 | 181, 175, 177 | 169, 183, 145 | 130, 159, 122 | |
| `7ms` | 12.2, 11.8, 10.0 | 13.5, 14.0, 11.2 | 26.3, 19.3, 18.5 | 20.9, 23.2, 22.3 | 13.8, 15.1, 11.3 | 16.6, 11.6, 11.8 |
| `land` | 10.0, 6.7, 8.0 | 8.7, 6.2, 7.6 | 11.3, 8.9, 10.4 | 11.8, 9.4, 10.1 | 7.8, 7.1, 8.3 | 8.2, 8.0, 7.6 |
| `stages` | 90, 83, 102 | 96, 98, 120 | 168, 136, 144 | 152, 131, 145 | 108, 110, 114 | 119, 104, 117 |
| `0.1ms` | .17, .16, .16 | .45, .38, .34 | .48, .50, .46 | .51, .48, .49 | .49, .32, .42 | .52, .45, .41 |
| `solver` | .17, .17, .17 | .25, .28, .27 | .47, .47, .52 | .47, .46, .43 | .29, .28, .32 | .27, .30, .29 |

By itself, skipping hashes gives these ratios of medians: 0.62 on `7ms`, 0.64 on `solver`, 0.76 on `stages`, 0.77 at 1/4° and on `land`, and 0.86 on `0.1ms`. It shows no gain at 1° or 1/2°.
We expected much of the quicker hash, which is XXH3 on AVX2 instead of SSE2. **It gains nothing clear here.** We infer that these inputs are read as fast as they arrive.

Where all cores' time went at 1°, in percent, in one profile a turn: kernels 27, 23, 22; halos 13, 11, 11; the engine 11, 10, 10; calls 5, 5, 5; land 5, 4, 4; and **waiting or asleep 38, 45, 47.** The kernels alone would take 4.4 ms, so what is left is the schedule of short tasks, and not the guard.

With the clearing, the regions and the search of fields switched off, seven tests of `test_stray_writes.py` fail.

## What is still missed

A library with state is hashed as before, so it gains only the quicker hash. If it has no twin either, three writes through a kept pointer are unseen, as they were: to another tile, to a field that the task lacks, and one that is undone.
Keys would catch those. So would replacing each kept pointer by a bad one after its task, but a word that only looks like a pointer would then give a wrong answer. Neither is built.

Hashing every task would find two things that this does not. One is an address that a kernel hides in floats, or in some other code, outside the samples. The other is one that survives in a register through the worker's own code.

## What an independent tester (a model) got past it

Each of these gave a wrong answer with no error, where 82057b98 failed the job. `test_far_pointers.py` has them.

| The write | Why it passed | The change |
|---|---|---|
| To the row of a NaN, which is `INT_MIN`, in rows of a multiple of 16 doubles | Regions began exactly 256 GiB apart, so it hit the same tile of another field | Their starts are shifted by multiples of 512 MiB. Fields of more than that on one worker can still be hit |
| Through a pointer just beyond an allocated table of them | Freed blocks were not cleared | Those under 64 KiB are. Larger ones, and what `realloc` leaves, are not. To hash every task that allocates would end that, and the ocean's gain too |
| Through `u - 1` or `u + n`, from a field of integers | Only addresses within an output counted | Any in its region does |
| Through an unaligned pointer in a field of bytes | Only aligned words were searched | Every item may begin one. It is still missed if it is first stored outside the samples |
| Through a pointer in a message | Only samples searched messages | Every task does. That case has no test in the suite |

A sound kernel that used a corner of a 16 MiB work array had all of it cleared, which took 251 µs a task instead of 44, and 16 MiB a core. It is now hashed instead.

## Why it is off by default

The contract says that a task which changes one of its inputs fails the job, through any pointer. After the changes above, the tester still had two writes that pass silently here and fail the job in 82057b98:
one through a stale pointer beyond a large or reallocated block, and one through an address that was first stored in a field of bytes outside the samples. A wild index can also hit an input by chance.
Each of the first two could be closed at some cost, but the list of places where an address can hide has no end, and five were found in half an hour. No gain in speed may weaken a promise of safety.

So inputs are hashed unless `STENCIL_SKIP_INPUT_HASHES=1` is set, and the default build has the times of the column "The quicker hash for all". It gains only by the pool of halo buffers.
What stands in the way is that without protection keys, an input's writable address stays valid while another task reads it. With keys, skipping could be the default wherever the processor has them.
