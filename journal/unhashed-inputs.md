# Guarding a native kernel's inputs without reading them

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
| A quicker hash | Below | Kept, for what is still hashed |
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

RESULTS

## What is still missed

A library with state is hashed as before, so it gains only the quicker hash. If it has no twin either, three writes through a kept pointer are unseen, as they were: to another tile, to a field that the task lacks, and one that is undone.
Keys would catch those. So would replacing each kept pointer by a bad one after its task, but a word that only looks like a pointer would then give a wrong answer. Neither is built.

Hashing every task would find two things that this does not. One is an address that a kernel hides in floats, or in some other code, outside the samples. The other is one that survives in a register through the worker's own code.
