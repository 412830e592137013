# Which log is the cluster's

Nodes, workers and stores outlive the controllers' log. Testers emptied, recovered and put back that log beside them, and got
[wrong answers](bugs/job-ids-repeat-in-a-new-log.md), [deleted checkpoints](bugs/new-log-deletes-checkpoints.md), and [two leaders](bugs/given-up-logs-lead-again.md).
Two rules were missing: a name must mean one thing in all logs, and only an operator may replace one log by another.

## Names

| Option | Verdict |
|---|---|
| Put the group's id in packs, frames and assignments | Not built. It changes the format of packs, and a restored copy of a log has the same group as the history that it has lost |
| Begin job ids at random when a log is founded | Not built. A restored copy would still give the lost history's ids again |
| Make attempts jump at random | Not built. Users and metrics read the attempt as the number of rollbacks |
| **Let each leader's job ids begin at random, and remember the gaps** | Chosen. All that is named by a job's id is then safe, and packs keep their format |

A leader's first command draws a jump of up to 2^36. It replaces a jump that no job has followed, so elections alone use up no ids.
The jump is a command of its own because an old log must apply as it did. A pack whose job lies in a gap is not this log's, and stays.

Two continuations of one log share their earlier jobs. So an assignment also has a number that the leader drew which began its attempt.

## The choice between logs

A group's id named only its parent, in 32 bits, and only listed witnesses heard of it.

| Option | Verdict |
|---|---|
| List every ancestor | Not built. It does not order two recoveries from one log, nor a fresh start, and a witness's file has 512 bytes |
| Always demand an option to found a cluster | Not built. Every script that starts a new cluster would break, and the option would end up in unit files, where it guards nothing |
| **Rank the groups** | Chosen |

A group that was founded unattended has the lowest *standing*. One that an operator ordered outranks all that its founder and the nodes in reach know.
Its number is also at least the time, so that it outranks orders which only absent nodes know. If the clock was wrong, those nodes object on their return, and another recovery settles it.
Groups from before format 4 lie between the two, and keep the old rule among themselves.

Every node stores the group that it last accepted, and objects to any other that does not outrank it. A controller stops on the word of a node, or of a controller with a better group.
Of two unattended groups, a node [yields to the older](bugs/mistaken-log-stops-the-right-one.md).

## What remains

- Controllers on empty folders that hear only from new nodes begin a log, since [a new cluster looks the same](confirming-with-a-witness.md#what-remains).
- Most controllers of a given-up log, with their witnesses, lead while they are cut off from the whole recovered cluster. To them that is the loss of a minority, which they must survive.
- A recovered log that knows a job deletes the lost history's packs of that job once it begins a checkpoint of its own.

## A vote that is not synced at once

`save_vote` does not wait for the disk when a controller only learns who won a term in which it has already voted. A reviewer (a model) noted that openraft asks it to.
By reading, no promise rests on that write. The term and the vote cast in it are on disk, and the write is queued before any entry that the controller acknowledges. It was left as it is, since waiting would silence a new leader for a sync.
