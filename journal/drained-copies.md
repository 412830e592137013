# Copies on drained machines do not count

## The problem

Three of eight machines were drained just as a save to them began. The saved checkpoint was copied off them, as it should be.
The pending one was then acknowledged, 25 s after the drains, with every copy on those three, and the safe one was deleted.
The machines went at 30 s, and the job was stranded. Repairs ignored drained copies, but the proof of a checkpoint counted them.
A unit test even asserted that such a checkpoint is acknowledged.

## The options

| Option | Verdict |
|---|---|
| Give up the pending checkpoint at a drain | Not built. Under steady drains nothing would be saved, and most of its packs are elsewhere |
| Acknowledge it, and keep the earlier one's packs | Not built. The acknowledgement drops the history, without which the earlier one can only be exported |
| Require three copies on machines that stay, or one on each if fewer stay | Our first thought. If the machines that stay are briefly cut off, it requires nothing, and the bug is back |
| **Count only machines that stay, in every step of the proof** | Chosen |

A pending pack is now copied off a drained machine as soon as it has arrived everywhere. Before, that waited for the acknowledgement.
The leader also proposes no acknowledgement while a drain is on its way into the log, since the drain would be applied first.

## What it costs

With two machines that stay and one that is drained, nothing is saved, and the job says so. That is what would happen anyway once the third has gone.
A drain is refused if it would leave two, so this takes a failure as well.
Copies leave a drained machine at the speed of repairs, so a large save that a drain overtakes is acknowledged later than before.

## Checks

The simulator leaves drained machines out when it looks at the disks at each acknowledgement, and the audit has the same check.
The simulator's first finding was the race with a drain in flight: we had held acknowledgements back only for requests that the leader itself took for drains.
