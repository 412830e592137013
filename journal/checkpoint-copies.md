# Where copies go, and when they may be deleted

These choices were reasoned and then tested against a model of the disks. The figures are arithmetic.

## A ring, not groups

Data is lost when the three machines of one set fail together, so there should be few sets. Random
triples give a new set for every shard of every checkpoint, and uneven load. Fixed groups of three give
the fewest, n/3, but need a replicated table, rules for the machines left over, and regrouping when one
leaves. A ring gives n sets from the names alone: each machine holds exactly three machines' data, and
one that leaves changes two other sets. At 1,200 machines a triple failure hits a set 4 times in a
million, against 1.4 with groups. We took the ring.

## Deletion that a deposed leader cannot get wrong

"Delete what my manifest does not list" would let a deposed leader delete its successor's checkpoint.
So a pack goes only if its id is below the manifest's next id and is not in use, which stays true in
every later state. A property test lets any earlier manifest act on today's disks.

For the same reason extra copies are never trimmed: two leaders could each trim a different one.

Ids could count from 0. But if all controllers are wiped and the nodes are not, a new job 0 finds
three sound copies of "its" checkpoint 0 from another life. So ids start at the job's time of creation.

## One holder is enough for the writer

The obvious design fails a checkpoint if any holder does. If a worker cannot reach one holder, but the
leader reaches both, each retry then picks the same set and fails for ever. So the writer goes on with
whoever is left, repair covers pending packs too, and a holder that was late is passed over for a while.
Only the inventory says that a checkpoint is safe, so nothing is weaker for it.

## Draining a machine

At first `drain` moved only work. A running job soon saves a checkpoint without the machine, but a suspended or failed job never does, and nor are record pages or
unchanged fields written again. A review drained the three holders of a pack, removed them as the guide said, and lost the checkpoint.

A copy on a drained machine now does not count, so the ordinary repair makes another. We did not force a fresh checkpoint instead, since a job without workers cannot write one.
The leader calls a machine safe to remove when it has no rank, no needed pack relies on it, and no pending checkpoint is on its way there. Without the last condition, a
checkpoint that began before the drain could be acknowledged afterwards, on the very machines that were about to go. The command waits for this by default, since
scripts remove a machine as soon as it returns. If too few machines are up for it ever to be safe, the command says that and returns.

## Exports

Nodes write their own packs to shared storage, since 3 TB through one client would outlast a batch
system's warning. The leader's part is not replicated, not even its hold on the packs: a new leader
starts again, and the worst that an old one can do is make an export fail. The record of the job stops
at the checkpoint, so a resumed driver may change what comes after, as users of restart files expect.
An import reads each pack once and lets repair make the other two copies, after which the job is like
any other that has rolled back.
