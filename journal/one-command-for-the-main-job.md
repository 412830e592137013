# One command for the main job

## The problem

[The first table](where-the-time-goes.md) took a dozen scripts, and someone to cut a machine off by hand. No row of the scoreboard lost a machine, and none at full size had a reference digest.

## The question for separate machines

Does the command work on machines that it does not share with anything of ours: the meeting at the start of each run, the keys that were made beforehand,
the cut without a firewall, the C kernel with only Python and a compiler, and the counters? One host cannot say. Five machines of two cores, at a small size, can.

**It does.** With a fifth of the state and a cap of 15 s, the chosen machine went silent within 0.02 s of its moment, and the leader rolled back 3.2 s later, as after any silence.
All four finished runs of `main`, `main-c` and `saves` gave the reference's digest. One run of 82057b98 met its time limit of 150 s, with up to 58% of one machine's CPU stolen, and still gave its table.
Full size and 32 machines were not tried in that rehearsal.

## The choices

**A cluster for each run.** Before, every version's cluster stood for the whole series. But a machine that was cut off must be back for the next run, and two versions' checkpoints do not fit a disk of 24 GiB.
Each machine derives the list of runs from its arguments. The others hold an idle connection to the first, whose closing ends the run. No command travels between machines.

**The cut.** Three ways were considered:

| Way | Why not |
|---|---|
| Kill the node | Its kernel resets every connection, so peers learn at once. That is an easier job |
| Stop the node | Its kernel still acknowledges data and accepts connections |
| A firewall | It needs root and a tool that machines may lack, and changes the whole machine |

So the script takes copies of its own children's sockets (`pidfd_getfd`), gives each a filter that drops every packet, and kills the children.

**The moment** is a seeded share of a cycle after the first save. A cycle differs between versions, and is known only once it is over, so the first one stands for it: from the job's start to its first save.
That is uniform only as far as the second cycle is like the first. On one host with saves beside the job they took 4.5 and 2.8 s. In one run of the rehearsal the second save followed the first at once, and the cut came after both.
Waiting for two saves would measure a true cycle, but the fastest version would then need four.

**A save's start** comes from the controller's log. The first guess was the commit of the saved step, which needs only events. It gave 0 s for every paused save, whose step no earlier event has reached.

**The reference.** A stage changes its window of the deep state only by stirring in one word, so `--compact` holds those words and computes each window when it is read.
For 32 workers and 3,600 steps, that took 186 s and 0.2 GB in place of 74 GiB, on a busy host. It gave the digest that the plain reference had recorded for 486 partitions of 119 MiB and 7,500 steps. The C kernel's levels do not read each other, so its reference does four at a time:
369 MB in place of 2,586 for one worker's share, with the same digest and in about the same time. That time, about 0.8 s a step and worker on a busy host, still makes hours at full size.
