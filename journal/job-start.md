# A job's start is the first touch of its memory

**Problem.** On separate machines, setting up, the first 120 steps and finishing took the ocean 4.7 to 5.0 s, for 2.4 s of work.

Figures are **emulated**: real processes and sleeping tasks, on a virtual machine with a load of 60 to 300, with the stores in memory. Times come from the job's events.

    stencil bench ocean --grid 10x10 --steps 400 --seed 77 --state-mib 16 --checkpoint-every 5 --machines 7 --cores 4 --kernel wait

## Where the time went

| Phase | Milliseconds lost |
|---|---|
| From the command to the job's start | 12 to 30 |
| Filling 1,120 MiB, and the first step | 70 to 130, or 340 to 2,000 on cold memory |
| 12 to 19 uneven steps before the first patch, of 31 ms in place of 23 | 100 to 150 |
| That patch | 70 to 150, or up to 530 on cold memory |
| **The first checkpoint** | **600 to 2,200.** The second took 40 to 510 |
| From the last step to the digest | about 40 to 70 |

In a profile of a cold start, 72% of the workers' time went in clearing new pages. One thread touched new memory at 1.5 GB/s, and memory that had just been freed at 11 GB/s. Sixteen threads were no quicker on new memory.
We infer that the hypervisor supplies each page on its first use. The first checkpoint doubles a worker's memory, since each field is copied when it is next written, and all partitions waited for that at once.

**Wrong guess.** We expected the first placement to be the largest loss. With its patch, it is about a fifth of a second.

## Options

Each row is four runs, taken in turn with four runs without that change. All gave one digest.

| Touch the memory on another thread | Stall without, ms | With |
|---|---|---|
| For arriving partitions, once the patch is granted | 150, 101, 140, 114 | 134, 123, 70, 112 |
| For the first checkpoint, once it is granted | 1,897, 1,241, 1,336, 1,068 | 1,602, 1,204, 964, 837 |
| **For the first checkpoint, 3 s before it is due** | 2,207, 1,101, 958, 1,202 | **171, 30, 58, 142** |

The first two are in the commit "Touch the memory of a first checkpoint and of arrivals in the background". A grant comes at most half a second ahead, which is too late.
So grants now say that a checkpoint is due soon. Goodput went from 0.51, 0.74, 0.75 and 0.72 to 0.77, 0.83, 0.77 and 0.79. The first of those runs also began on cold memory.
Expect less gain where new memory is cheap.

We did not touch the memory at the job's start, since a job that ends before its first checkpoint would then take twice the memory for nothing.

## What is left

- A checkpoint that begins on demand has no notice. Nor is memory prepared for a field of over 32 MiB in one partition, or for a partition that arrives later.
- Filling the fields is bound by the same first touch, and nothing runs beside it.
- On 56 workers, one of two runs scattered the job at step 93, and stalled for 3 s. The host was overloaded, so that may not happen on real machines.
