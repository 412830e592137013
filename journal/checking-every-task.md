# Checking the statics of every task

**The problem.** [Audits](native-state.md) are samples. A kernel that counted its calls, and used the count in step 50, gave a wrong answer with no error.
Scratch space and carried state look alike, so only a second run from other contents tells them apart.

| Option | Verdict |
|---|---|
| Audit every task | Each audit loads the library, and repeats `stencil_init` and all set-up calls, which may take seconds. A library that cannot be unloaded would leak without bound |
| Run every task in a second copy too | That copy has the same history, so it agrees |
| Fork a fresh process for each task | It would copy a worker's page tables for every task, and the worker has threads |
| **A second copy whose memory is put back after each task** | Chosen, and the only one built |

## The design

- Each copy's calls of `malloc` and its relatives are relinked, so its *memory* is known: its variables, and the blocks that those lead to. Those are cleared, or their old contents would look like pointers, as a tester showed.
- A core first only compares its own copy's memory with a snapshot. A library whose tasks write none of it never runs twice.
- After the first change, the core loads a *twin*. Each task runs there too. Then the changed pages are put back, and new blocks are freed. Linux says which pages of a large array were written.
- A difference is only a suspicion. An ordinary audit decides, so a mistake in putting memory back cannot refuse a sound kernel.

Some tasks cannot be undone: one that frees an older block, registers a destructor, or leaves a file open. Nor should a first call that computes a large table be repeated for ever; three slow runs in a row show one.
The twin keeps what such a task has left, and is put back to that from then on. After 16 such tasks of one kernel it is dropped.

## What has no twin

Putting back a pointer that other code has freed would crash a sound job. An FFT plan that is destroyed and made again can even get the same address, so that the old size would be paired with the new plan.
So a library has no twin if its memory points to blocks that are not its own, or if it may hold what memory does not show, such as a descriptor or a thread.
That was first a list of dangerous functions, [which missed some](bugs/twin-leaks-a-first-calls-file.md). It is now a list of harmless ones.
Nor has one with over 16 MiB, since each core would hold it three times. These have only audits.

## What it costs

These are microseconds a task, for a five-point kernel in C on tiles of 256 by 256, on one core of a busy host. Each range has three runs.
The second row is a development build, so only its two columns can be compared. It also [hashes every input](bugs/stray-write-to-an-input.md).

| Build | A local work array | A static one |
|---|---|---|
| Before, release | 90-111 | 82-100 |
| After, development | 298-326 | 399-436 |

A core with a twin also holds two more copies of its library's memory, and of one task's outputs.
