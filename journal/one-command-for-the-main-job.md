# One command for the main job

## The problem

[The first table](where-the-time-goes.md) took a dozen scripts, and someone to cut a machine off by hand. No row of the scoreboard lost a machine, and none at full size had a reference digest.

## The question for separate machines

Does the command work on machines that it does not share with anything of ours: the meeting at the start of each run, the keys that were made beforehand,
the cut without a firewall, the C kernel with only Python and a compiler, and the counters? One host cannot say. Five machines of two cores, at a small size, can.
