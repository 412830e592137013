# Stores that stall in a save

**Problem.** On 300 machines of one core, a job of 235 GiB [rolled back twice with no fault](on-separate-machines.md#why-the-stores-stall), and writers gave up on a store 259 times.
On 40 such machines, two saves filled disks that had room for ten times the state. We took all that for one fault. It was three.

## Questions for separate machines

One host shows the queue for the address space, but not a stall of 8 s, and it cannot hold 235 GiB.

1. On 20 machines of one core, with the same share on each as at full size, do the stalls end? What does each change gain, and how full do the disks get?
2. If they end: on 300 such machines, does the job of 235 GiB finish with no rollback, and with the right digest after losing a zone and the leader?

## Each change on 20 machines

    stencil node --workers 4 --cores 8 --zone ZONE
    stencil bench ocean --grid 57x40 --task-us 100000 --kernel wait --seed 5 --state-mib 10 --steps 36 --warmup 12 --work-lost-max 15

A machine holds about 800 MiB, and its store takes 36 writes at once. A probe read each node's threads every 0.4 s. The tasks sleep, and the machines are shared virtual ones, some twice as quick as others.
Each row adds to the one above, and is **one run**. The two that are marked were stopped after 100 s. The others gave the reference run's digest.

| Change | Stores given up | Thread-seconds queued for the address space | Runnable threads on a busy machine | Longest wait of a node's loop for the CPU | Fullest disk | Failed saves | Time |
|---|---|---|---|---|---|---|---|
| Before | 269 | 8,253 | 34 | 1.1 s | Full | 3 | 186 s |
| Never unmap a block (stopped) | 1 | 153 | 42 | **5.0 s, and a rollback** | 5.7 GiB | 0 | |
| Keep idle threads (stopped) | 0 | 144 | 43 | 0.8 s | 5.6 GiB | 0 | |
| Four writes work at once for each core | 0 | 56 | 24 | 1.2 s | **Full** | 2 | 198 s |
| Use a late holder again | 0 | 46 | 23 | 1.2 s | 5.0 GiB | 0 | 151 s |
| No more sending threads than CPUs | 0 | 36 | 22 | 0.5 s | 5.0 GiB | 0 | 151 s |

The third and the last changes gain no more here than runs differ by. This job's first saves are too close together for threads to end between them, so it does not test the third. By `strace`, starting a thread changes the address space at least four times.

## The queue for the address space

On one host, with one of seven nodes held to one CPU, four saves mapped 174 blocks, advised each, and unmapped 158. Each of those calls needs the address space's lock alone, and each holder of the lock first waits for the core.
With three busy loops on that CPU, threads queued for 73 thread-seconds. Keeping the blocks left 7, and the next two changes left 2.

Blocks are now mapped 32 at a time, and kept. A write borrows the block for [reading behind](cheap-saves.md#reading-behind-the-writer) only while it reads.
**The cost** is that a node keeps the memory of its busiest save: 198 MiB at rest on that host, against 151. Its peak fell from 255 MiB to 198.

## The silent machines

**Wrong guess.** We had inferred that the node's loop, which sends the heartbeats, waited in that queue. When the probe caught a rollback, the loop was runnable for all of 5 s, and was not run.
It had just been charged 23 ms of CPU, where it usually takes 1 or 2 ms between two readings. Linux's scheduler then let about 65 other threads catch up first. We do not know what took the 23 ms, and suspect the hypervisor.
So ending the queue made this fault likelier, since more threads were runnable.

| Option | Verdict |
|---|---|
| **Writes take turns, four for each core** | Chosen. It nearly halves the runnable threads. Turns are given in order, and none is held while waiting for the network |
| **A node gets twice the failure timeout if one of its workers answers** | Chosen too, after a loop had still waited for 2.7 s on 300 machines. No single thread can then have a machine taken for dead in under 6 s |
| A lower priority for transfers | Not built. It [slows urgent saves](cheap-saves.md#priority) on a crowded machine |
| A process of its own for the heartbeat | Not built. It would wait for the core like any other |

The leader already pinged a worker of each quiet machine, so the second needs no new message. A machine that dies or is cut off is noticed as soon as before. A node that alone is frozen takes 6 s, and its workers compute meanwhile.
That change came after the runs on separate machines, and has been tested only in the simulator and on one host.

## The full disks

That was more than the documented six to eight times the state, and it was a bug. A slow machine can report a pack over 5 s after the other two holders. The leader then copied the pack elsewhere, and passed the machine over for two minutes, even once the pack had come.
By the third save, five of the 20 machines took no copies. Theirs crowded onto their neighbours on the ring, one of which took nearly twice its share.

A holder is now used again once every pack with which it was late has arrived from its writer. The fullest disk then held 6.4 times a machine's mean state.
**The cost** is that a slow machine stays in the copysets. 
A machine that was rightly passed over still used the sets of the next one on the ring, whose load so rose by a third for each such neighbour. Now each of its shards goes to the three disks that would be emptiest.
With 1 or 5 of 20 machines passed over, or 30 of 300, the fullest disk gets at most 1.06 times the mean (the real code, with equal states; `spread.rs` in the checkpoint's tests). That adds three copysets for each such machine, and no stored type changed.

**What failed.** The first version weighed only the new checkpoint. The same disks then took the odd copies each time, and a test with disks of the advised size could save nothing for ten seconds. It now counts what each disk holds already.

## On 300 machines

The job and the machines are [as before](on-separate-machines.md#300-machines), with controllers on three machines of four cores. The build has the changes in the table above. Each column is one run, and the speeds are **emulated**.

| | No fault | Losing a zone of 30 machines, and the leader |
|---|---|---|
| Rollbacks | **None** | One, from step 40 to step 18 |
| Digest | **Right** | **Right** |
| Saves of 235 GiB; stores given up | 2; none | 4; none |
| Time, and goodput | 156 s, 0.58 | 235 s, 0.38 |
| Longest time with no new commit | 29 s | **76 s** |
| Longest wait of a node's loop for the CPU | 1.8 s | 2.7 s |
| Fullest disk | 5.5 GiB | 6.7 GiB, which is 7.7 times a remaining machine's mean state |

The zone was destroyed just after the first save, and the leader was killed within 3 s. The job resumed 4 s later. Its first save after that held it back until 67 s after the rollback.

**Wrong guess.** We blamed the repairs that ran beside that save. But it took 37 s, and the next two took 36 and 34 with no repairs. The old leader had learnt that this job should pause for its saves, and the new one had not.
It guessed from the size that a save costs 2 s, and began one in the middle of the replay. Nor did it ever learn better, since it counted the restore in the job's usual pace, and had no such pace at all between saves that ran back to back.

A new leader now reads the time of the last save from the job's events, and guesses the cost from that. The usual pace leaves out the restore, and outlasts a save. Tests of the schedule show each.
The replay would then end before the next save, which **projects** a stall of 45 to 50 s: 8 to notice and elect, about 15 to restore, and 25 to repeat 22 steps. It was not run again on 300 machines.

A reference run of this size does not fit on one host. We ran it with kernels that keep only the word which each task stirs into the deep state, and build each partition's state again at the end.
Those gave the plain reference run's digests on grids of 12x9 and 57x40.
