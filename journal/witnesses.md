# Witnesses: restarting a majority of controllers without the rest

## The problem

Any restarted controller [may be on an old disk](old-disks.md), and the first version let it vote only once *all* the others had
reported, or a leader had committed without it. So a power cut from which one controller never returned
stopped the cluster until an operator came, and so did one dead controller and one restart.

## No design is free

Say that A leads, A and B have synced x, and a client has been told. The power fails before C has synced x. A never returns, and B's disk
comes back from before x. Now suppose instead that x never left A, and B's disk is intact. B and C see exactly the same in both cases.
They must go on in the second, so they lose x in the first.

Therefore **a commit needs a third durable record before anyone is told of it.** We had hoped to leave the healthy
commit path alone, and that is impossible. The record can be the third controller's copy, or a note somewhere else. A note cannot be written
ahead of time, since B and C would then wait for an entry that may never have left A.

## What we do

The leader hides each vote and acknowledgement from Raft until it is *certified* (`consensus/src/certify`). To Raft, one that
never is looks like a lost message, so Raft's own argument is untouched. There are two ways to be certified.

1. **Witnessed.** The leader has a quorum of *witnesses* sync the term and log position that a majority holds. It then asks the follower whether it is still the same process.
   It first gives the last voter 10 ms to catch up, unless that voter was already behind. A lone controller has no acknowledgements to hide, so it applies nothing until it is recorded.
2. **Unanimous.** Every voter has made the promise. This was once the healthy case. It now serves only [while the nodes are away](#while-the-nodes-are-away).

A witness is a node with a 512-byte file. Nodes dial every controller, and the leader lists up to seven of them in the log. It replaces one
that has been silent for the failure timeout, in two steps as in joint consensus. A node that loses its file draws a new identity, and so
counts as absent. Until there are nodes the list is empty. When the last of them fail, it is emptied only after five minutes.

A restarted controller takes its floor from a majority of reports, and from the
witnesses named in the newest of those logs. It waits if a witness knows of an entry beyond all of them.

| Witnesses | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| A write needs | 1 | 1 | 2 | 2 | 3 | 3 | 4 |
| A read needs | 1 | 2 | 2 | 3 | 4 | 5 | 5 |
| Any one may have an old disk | no | no | no | no | yes | yes | yes |

A reader never counts the witness on its own machine, which may have been restored with it. Four witnesses that share
machines with controllers therefore write to three and read from two. Writes go to all and reads wait a second for all, so each witness that is up beyond these
numbers makes up for one more old disk.

## Why it is safe

We assume, as before, that only a minority of controllers forgets before catching up again. The claim is that a restarted
member's floor bounds every promise of its that Raft has counted or ever will.

- *A unanimous promise* is on every intact disk, and a majority of reports includes one. If the member restarted before the others had made it, then those
  others are a quorum by themselves, and forgetting it does no harm.
- *A witnessed promise* was recorded, and then the member was seen in the same run. So its restart, and its read, came after the record. Read and write
  quorums share a witness that has not forgotten.
- *The reader asks the right witnesses.* Consecutive configurations share a list, a mark goes to a quorum of each list in force, and a step is proposed only when the last is
  committed. If the cluster is two steps beyond the newest reported log, the first step was committed on the list that the reader
  knows, so it finds a mark beyond that log, and waits. A candidate or leader that is two steps behind lacks a committed entry, and gets no quorum.
- *Votes need this too.* Otherwise B forgets that it elected A, and elects C in the same term or an earlier one.

## A majority on old disks

The argument above assumes that only a minority forgets. A review went beyond that: it copied both followers' folders, let a job save two more checkpoints, killed all
three controllers, and started the two on the copies. Every commit had been unanimous, so the witnesses knew nothing. The two went on, and overwrote the third's intact log
when it came 6 s later. The job then waited for ever for a deleted checkpoint. The first version had survived this, since it always waited for everyone.

The first answer was to tell the witnesses of commits in the background, every 400 ms. Later reviews showed that this lost accepted requests from that window, and that
with no controller absent nobody asked the witnesses at all. Two disks that lack a commit which no witness has heard of look like a power cut, so only one rule has no gap:
**every promise is witnessed, and every restart reads the witnesses.** The argument for a witnessed promise above does not count old disks, so it then holds for any number of them.

We did not keep the short path for iterations. The log does not know what its commands mean, an iteration that is taken back breaks promise 3, and a job that runs ahead of its commits does not wait for them.

### While the nodes are away

A leader [no longer confirms such a commit](confirming-with-a-witness.md) until a node has it. This section is from before that.

Controllers that are all up must commit when every node is down, or a job could not even be cancelled. So once a write quorum has been silent for the failure timeout, a unanimous promise counts
as soon as the nodes that are still in reach have it. Likewise a member that has heard all the others goes on without a read quorum after that time.

**Such a commit cannot be made safe against a majority.** Copy B's and C's disks, stop the nodes, and commit x. Then start the nodes, and B and C on the copies. Every disk that is up is as it was
at the time of the copy, so this is a power cut from which A never returned, and promise 9 says to go on. Emptying the list of witnesses at once, as we used to, protected only copies that were made after the nodes had stopped, and
made a majority wait for an operator after every orderly shutdown.

Old logs that restart while the nodes are away are caught later. The mark is of no use for that, since their next term raises it. So a witness also keeps the last entry that is known to be committed, and lets
only a log that holds it raise its record. Every node names that entry when it connects, whether it is listed or not. A member that has seen such an entry which its own log lacks certifies nothing, and does not lead. That is harmless when it is merely out of date, since it could not lead anyway.
An entry counts as committed for this once every voter has it. One that leaves a voter out follows with the next mark, or within 100 ms.

### Histories

The witnesses miss a restore of all the witnesses as well. The two old controllers then go on, and the third must not follow them. At first it compared only terms and indices, and missed
a leader of the very same term, one of an earlier term, and one that had compacted its log. A running hash of the entries would not mend the last, since nobody can compute it for an entry that is gone.

Instead, each leader names its random run id in its first command. A log's *history* lists the last entry of each of its last 256 leaders (`rejoin/history.rs`). It is kept in snapshots, and sent with Raft's messages, with reports and to
witnesses. Each member also writes its committed position with its next entry, or after a lull of 200 ms.

- A member refuses a leader whose history lacks its committed entry, or has another leader for one of its terms. It gives no vote to a candidate that lacks that entry.
- Reports from a log that has forked do not count toward a floor. A member that finds half of the logs in reach forked says so, and the operator can recover from its log or give it up.

A member that misses more than 256 changes of leader takes the present one on trust.

## Two machines that vouch for each other

Three machines that each run a controller and a node are the smallest real deployment. Once one is lost, a restarted controller has only
one witness that it can trust, and the first design waited. We believed that no design could do better, but that holds only for
faults that come together.

The leader now *excuses* a voter that is gone, if the rest are a bare majority and fewer than three nodes are left, one of them on its own
machine. The excuse takes the place of a list of witnesses, and changes in the same two steps. While it holds, a commit needs
every voter that is not excused, and so a restarted member needs only their reports. That is the unanimous certificate over fewer voters.
It ends as soon as the voter answers, or there are three nodes again.

The price is that the excused controller cannot stand in for another until it has met both. If it was dead, that costs nothing, since it
would restart and wait for both anyway. If it was only cut off, it could have gone on with either. So a voter is gone at once if its address
refuses connections, and otherwise after ten failure timeouts of silence. A wrong guess can cost time, and never a commit.

The excuse ends a moment after the controller is back, or has been replaced. At first `status` had no remark meanwhile, so
an operator who then stopped the next controller halted the cluster. The test of a replacement did just that, in three runs of four. Now there
is a remark until the excuse has ended, and the leader probes once more just before it excuses anyone.

We did not take the vote away through Raft's own membership. One wiped disk of the remaining two would then stop the cluster for good.

A review proposed to delete excusing, about 200 lines, since it serves only clusters that have too few nodes left to save a checkpoint. We kept it, because promise 9 does not
depend on saving. With one of three machines dead, a majority of controllers, enough workers and a copy of each partition are up. Without the excuse, the next restart of either
controller would stop every job until an operator came. Nor can the two remaining nodes be the witnesses, with a write quorum of two: the loss of one node process would then stop all commits.

## What must wait

Promise 9 and the rule that an old disk never undoes a commit contradict each other in some histories. The rule wins.

**Claim.** Let A, B and C be the controllers' machines, and let S be some machines that include A, but neither B nor C. No design does both of these.

1. It goes on committing after all of S fail at once.
2. It goes on after a power cut from which only S and B return.

**Proof.** Let S lose power at time t, and let B's disk be copied at that moment. By (1), B and C commit x, and a client is told. The rest then lose power. S returns, and
so does B, on the copy. Every disk that is now up is exactly as it was at t. So this cannot be told from a power cut at t, in which nothing was old. By (2) the cluster
goes on, without x. Only one machine had an old disk. Clocks do not help, since nobody who is up knows when the others stopped.

So for every such S, one of the two histories waits, and a design only chooses which. The quorums above are that choice.

- *S is one controller and most witnesses.* The first version chose (1) for every S, and therefore never had (2), even with all nodes back. We choose (2) where
  S is most of the witnesses. With four nodes or more, apart from the controllers, a controller and any two machines may still fail at once, which is as many as a checkpoint can spare.
  A write quorum of one would keep (1) as long as any witness lives, but one node that stayed away after a power cut would then stop the cluster.
- *S is one of three machines, each with a controller and a node.* Surviving the loss of one machine is the point of having three, so (1) must hold. A power cut from which one never
  returns must therefore wait. It does not if that machine had been excused before, nor if there is a fourth.
- *S is one controller and all the nodes, which stopped before it.* A power cut or a shutdown reaches the controllers within minutes, while nodes that have been given back stay away for long, and others
  take their place. So we choose (2) for the first five minutes, and then (1), by emptying the list.

That leaves these waits. `stencil status` and `stencil why` name the controllers and machines that would end each.

1. **One controller is absent, one is old, and the third lacks a commit.** The only copy is with the absent one.
2. **One is absent and not excused, another restarts, and too few witnesses answer.** This is history (2), where we chose (1).
3. **One is absent, and a write quorum of witnesses fails before it can be replaced.** This is history (1), where we chose (2). The first version went on here.
4. **One is excused, and returns only after another has failed.** The excuse is what let the other two restart without it.

## What it costs

Since every commit is witnessed, each takes one more sync and two more round trips: [the measurements](bugs/log-20-last-commits-lost.md). The rest of this section is from before that.

Three members on loopback, timed by `consensus/examples/timings.rs` with no witnesses, which is the old commit rule, and with five. Three alternating runs of an optimised
development build; real, but on a very busy host, with one disk for all eight files.

| | No witnesses | Five witnesses |
|---|---|---|
| One commit at a time: median, ms | 1.6, 1.7, 1.5 | 1.4, 2.8, 2.5 |
| 256 in flight: thousands a second | 40, 38, 41 | 32, 29, 30 |
| One member dead, one at a time: median, ms | 1.0, 3.6, 3.5 | 3.9, 3.9, 3.9 |
| One member dead, 256 in flight: thousands a second | 42, 31, 27 | 25, 27, 13 |

So the healthy path did get slower, by up to a millisecond a commit and a quarter of the peak rate. A job that runs ahead of its commits should not notice, and one
that reads a value at every step pays it twice a step. On that host we could not separate the effect on whole jobs from the noise. It has not been measured on a quiet host, or with
witnesses whose disks are busy with large checkpoints.

The time until a request is accepted again, on a local cluster of four machines on the same busy host:

| Fault | Runs | Seconds |
|---|---|---|
| One controller is dead, and another restarts | 20 | 0.3 to 0.8 |
| Everything is killed under load, and one controller does not return | 6 | 0.7 to 0.9 |
| The same, but that one does not even refuse connections | 6 | 2.8 to 3.0 |

## Options that we rejected

- *Witnesses that are told after the commit,* in the heartbeats that nodes get anyway. This leaves the commit path alone, and loses a commit whenever the last
  controller lags at the moment of the fault and the backup is younger than the last heartbeat. We did not build it, since the model check finds such losses at once when acknowledgements are not certified.
- *An in-sync set,* as in Kafka: the witnesses record once that C is left out. It would be faster with one dead. But a controller that was slow
  just before a power cut could then not help the cluster to restart, although it had every commit.
- *Replacing a dead controller automatically,* on a node's machine. It needs a quorum, so it cannot help after a power cut.
- *Witnesses for each member, outside the log.* Ordering the changes of a list needed version numbers, and an old disk reuses those. The log already orders things.

## What went wrong

With one controller dead, three of ten restarts of a second took over 10 s, and the rest half a second. The restarted member had asked before its witnesses had
dialled again, and then turned to the leader for a fence. That leader needed this very member for its quorum, and took 10 s to give up. Every test passed, since tests
have no tight deadlines; only timing it showed the stall. The two ways to a floor now run side by side.

## Checked by

`testing/sim/tests/sim/commit_rules.rs` runs a small Raft on the production rules, over messages that are lost, repeated and delayed without bound. Members
and a witness get old disks, and the list changes all the time. In 40,000 runs of 4,000 steps, with over 200,000 commits and 700,000 restarts admitted by witnesses, it found no violation. Nor did 2,000 runs in which voters are excused now and then. It finds a violation when any one of six rules is taken out: certifying votes, certifying
acknowledgements, asking whether the follower has restarted, the limit on old witnesses, changing lists in two steps, and leaving out only voters that are excused. In 20,000 further runs, all members but one came back on old disks 48,797 times, from copies that the witnesses had been told were out of date. There was no violation, and there is one within 14 runs without the background marks. In a further kind of run, any of one, three or five members get old disks at any moment, and everyone waits for the witnesses.
It finds a violation if unanimous commits do not wait for them, or if they are not read when all members report. Each kind of run is repeated with a learner that reports too, and in one more only the learner is intact. It does not model histories, wiped members or changes of voters.

Those are in the random test of real members on loopback (`chaos.rs`) and the named scenarios of `witnesses.rs` and `old_majorities.rs`. `testing/faults` has the same faults on real processes under load.
