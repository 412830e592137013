# Leaders that cannot be reached, and logs that are lost

## A leader that nobody can reach

Raft needs only the connections that the leader opens. A leader behind a firewall that admits nothing
therefore kept its quorum, while nodes and clients were sent to it for ever.

**Followers collect the evidence, and the leader decides.** Each follower attaches a complaint to its answers,
since those travel on the one connection that is known to work. The leader hands over, by Raft's
transfer of leadership, in three cases (`consensus/src/raft/leadership_transfer.rs`).

| Evidence | Gathered by | The leader hands over if |
|---|---|---|
| It accepts no connections | Each follower dials it every two heartbeats | A majority of the voters has failed twice in a row |
| Nodes cannot reach it | A node without a leader greets each follower every second anyway | More nodes have done so for 2 s than the leader serves |
| A client cannot reach it | After 3 s of failed dials the client tells a follower | That follower is reached by as many nodes as the leader |

A leader weighs none of this during its first failure timeout, when it is busy with reconnections. After handing over, a
controller does not report the same kind of stranded caller for ten failure timeouts. So two clients that each reach a different controller
cost a failover every 15 s or so at worst, and a failover rolls nothing back. At first it reported no kind at all, and a test
that moved a different fault from leader to leader then waited 21 s for its fourth handover.

On real processes under load, another controller led 6.2 s after the leader stopped accepting connections, 3.1 s after the nodes lost it, and 6.2 s after
the clients did. Those times include up to 2 s in which the status waited for the old leader.

Options that we rejected:

- *Step down whenever no node is connected.* A cluster with no nodes, or whose nodes are booting, would hold elections for ever.
- *Let a follower that has complaints stop answering.* The leader then loses its quorum only if most followers do so, and may
  win the next election as well. A transfer names a successor that the callers are known to reach.
- *Forward requests through followers.* It would spare the failover, but put a second hop and a second failure mode into every
  session for the sake of a rare fault.
- *Infer a stranded client from repeated refusals.* Every client dials all controllers at once, so followers refuse
  requests all the time in a healthy cluster.

## A damaged log

A controller used to exit, and ask the operator to move the folder away. It now does that itself, and is then
a wiped member, which [was safe already](old-disks.md). A log that fails while in use is opened again once, which finds the damage.

The trap is that three damaged logs make three blank controllers, and those would found an empty cluster without a word.
So a member that has a `log.damaged-N` folder says so in its reports, and no cluster is founded while one does.

## Founding a cluster from one log

`stencil recover` only leaves a note in the survivor's folder. A start-up flag, as etcd has, can be left in a service file and
then forks the cluster at the next restart. The survivor acts on the note once every other listed controller is blank, which is the rule for
founding any cluster. It draws a new lineage, so that old disks and old witness records no longer count.

The surviving log may lack the last commits, and the rest of the cluster has acted on those. Nodes have seen later terms, workers have run
later orders, and stores hold packs under ids that the log would give out again. So terms jump, and every running job rolls back (`State::recover`).
Job ids, checkpoint ids and attempts jump by a fixed amount and a random one. A fixed jump alone would give the same ids twice if the same backup
were used twice, and a jump to the wall clock [failed when that was slow](bugs/scale-1-recovery-with-a-slow-clock.md).

Pages of a driver's record are named by their offset, so those that the surviving log has yet to fill [get a new id](bugs/log-7-stale-pages.md).
