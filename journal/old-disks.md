# Controllers that come back with an empty or old disk

## The problem

Raft assumes that a disk never forgets. Say A and B commit x while C lags. B is restored from a
backup, and A is cut off. B and C are a quorum, elect a leader without x, and x is lost. B cannot
tell that this happened: an old copy looks just like an intact disk. With the check below taken
out, three of our tests show exactly this loss or election (`crates/consensus/src/tests/disks.rs`).

## What we do

**An empty folder** draws a new identity. Raft messages name the identity that they are for, so the
newcomer never answers for its predecessor. It asks the leader for the seat at its address, copies
the log as a learner, and is then swapped in. To Raft, the old identity has simply died.

**A cluster forms** only when every listed controller says that it is blank and has the same list.
The lowest address founds it and draws a *lineage*, which keeps out disks of an earlier cluster at
the same addresses. Two wiped controllers of three therefore wait; they do not start afresh.

**Every restart is treated as an old disk.** The member keeps its identity, but takes no part in
Raft until it has a *floor*: a term and a log position that bound all it can have forgotten. It
then counts its vote in that term as spent, ignores earlier leaders, does not campaign until its
log reaches the floor, and votes only for candidates whose logs do. (It must be able to vote for
those before it has caught up itself: after a power cut, the member with the longest log needs a
vote before anyone can catch up.) There are two ways to get a floor:

1. *All the other voters report*, by the newest log among the reports. Every vote was given to a
   candidate who still has that term, and every acknowledgement to a leader who still has that
   entry, so the maxima bound both. Reports are synced before they are sent. This needs no leader,
   and is how a cluster recovers from losing power everywhere.
2. *A leader commits a fence*, an empty entry requested after the restart. The member is silent, so
   a quorum of the others holds it. The leader's log has everything committed so far. Any candidate
   that holds a forgotten vote asked for it with a log older than the fence, so that quorum refuses
   it, and the vote can do no harm. This is how five controllers with one dead take a restart.

The entry behind a floor may have been uncommitted and may vanish, so a waiting member lowers its
floor to that of any later complete round of reports. The log of a member that is no voter
[counts only as far as it is committed](bugs/new-learner-ahead.md), since that member cannot be elected. Restarted voters [copy the rest](bugs/log-20-commit-on-a-learner.md).

## What it costs

With these two ways alone, three controllers must wait if one is down and another restarts: to B and C that is
the very same situation as the dangerous one above. The first version did wait. [Witnesses](witnesses.md)
have since added a third way to get a floor, from a majority of reports and the records of a few nodes.

## Limits

- The guarantee is for a minority of disks that forget before they have caught up again. A [majority](witnesses.md#a-majority-on-old-disks) waits for an intact
  log if a witness has the commit. If every holder of an entry forgets it, it is gone, and the cluster says so.
- If most folders are empty, the survivor waits until an operator
  [founds the cluster anew](unreachable-leaders.md#founding-a-cluster-from-one-log) from its log.
- A virtual machine resumed from a snapshot of its *memory* has not restarted, and is [caught in other ways](bugs/snapshot-of-a-controllers-memory.md).
- A replacement at a new address that is abandoned halfway stays listed as a learner.

## Options that we rejected

- *Hearing from a quorum of the others, not all.* With five, D may hold B's forgotten vote or
  acknowledgement while A, C and E know nothing of it yet; E then completes D's quorum.
- *Boot counters kept by peers.* They miss a copy made during the last run, and a run that only the
  absent member saw.
- *Local evidence*, such as inode numbers or a mark of clean shutdown. Block-level snapshots keep
  the first, and most backups have the second.
- *Taking the vote from a long-dead member*, so that the other two are each other's only witness.
  Safe, and it would end the wait above, but then one wiped disk of those two stops the cluster
  for good. Not built.
- *A new identity for every disk that cannot be verified* (built: db272aa). It is safe by Raft's
  own argument, so we thought it the easy choice. But a member gave up its identity before the
  leader had committed the swap, which is as bad as losing a disk. In 1 of 48 random runs with five
  members, two intact members did so behind cut links, a third was wiped, and no quorum could ever
  form again. The fence replaced it.

## Checked by

Named scenarios, and random stops, cuts, wipes and old disks under load, with every update checked
against one history. Seeds 2 to 97, each with three and with five members: 844,147 commands in
2,161 terms, no violation and no stall (real, loopback, on a very busy host). The runs also found a
learner left behind when its predecessor's disk came back (3 of 24 seeds; mended). These members
share a process and close their files when stopped, so torn writes are left to redb's own tests.
