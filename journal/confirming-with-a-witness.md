# Confirming nothing that no node has recorded

## The problem

[Witnesses](witnesses.md) expose old logs, but only while they are up. With every node away, controllers accepted requests that their backups could then undo, went on from old copies after 3 s,
and led a log that they had begun on unmounted disks. `--trust-disk` and `stencil recover` did not ask the nodes at all. All of these told clients of a state for which no disk but the controllers' vouched.

## Options

Only the last was built. The others were turned down by reading the code.

| Option | Verdict |
|---|---|
| Commit nothing without a quorum of the listed witnesses | The loss of most preemptible machines would stop the cluster until an operator came, against promise 9 |
| Commit nothing without some node | The list of witnesses is in the log. It could not be emptied after the last node had left, so a controller that was lost a week later would stop the cluster |
| Resign while no node is up | `status` and `why` would show no job just when an operator needs them |
| **Commit, but let the leader apply nothing that is promised until some node has it** | Chosen |

## The rules

1. The log notes a commit that no node has recorded, before it delivers it. The leader then holds back a request, an iteration, a checkpoint or an outcome, and all that follows it (`controller/src/server/witness_gate.rs`).
   A new leader would show all of the state, so it does not begin. Followers apply as before, since they tell nobody.
2. With no node connected, a request is refused before it is logged, so that its outcome is known.
3. Restarted controllers wait for one listed witness. Otherwise a node that had never been a witness could vouch for an old log by booting first.
   They need none if most voters have kept running, or if every witness's machine is back with an empty folder, since nothing more can be learnt.
4. A recovery waits unless the witnesses show that it loses nothing, or the operator has accepted the loss.

A driver's statements are not held back, but for the last, which a tester (a model) showed to end a job unwitnessed. The driver keeps them, and notices a log that lacks them. To hold them would keep a job whose nodes have all died from saying which machines it waits for.

## What it costs

With no node up, a job cannot be cancelled, and after a failover `status` lists no jobs. A node with no workers ends both. Controllers that restart after all their witnesses have gone for good need `--trust-disk`,
which now takes 1.5 s longer. The healthy path gains no message and no sync.

## What remains

In each of these, every disk in reach is just as in a run in which the promises say to go on. So no rule can wait in one and not in the other. In each, the controllers stop once a node that knows better reaches them.

| The harmful run | The sound run that looks the same |
|---|---|
| Three of four nodes are down, and the fourth records a request. It is lost, and the three return, with backups of the controllers from when they went down | The power failed at that moment, and one node did not return. Promise 9 covers both halves, as [the claim on witnesses](witnesses.md#what-must-wait) shows |
| Controllers on empty folders meet only a node that has never run, and [could leave no mark](bugs/empty-controllers-beside-a-new-node.md) in the cluster's folder | A new cluster, which must start unattended |
| A restored folder is given `--trust-disk`, beside new nodes alone | The folder was not restored, and the operator's word is true |
| A rack with most of the old controllers and a witness is cut off from a recovered cluster, and has read no mark of that | The rest of the cluster has failed, and nobody has recovered anything |

## The main job, and an upgrade

Commit cdadf198 has this change, the encrypted log and the checks of every native task. It ran in turn with 9819ecfa, three times each, on an idle host with seven workers of four cores. All digests were equal.

| Job | 9819ecfa | cdadf198 |
|---|---|---|
| Goodput of `stencil bench ocean`: 68 partitions of 16 MiB, 600 steps, a save every 5 s | 0.845, 0.885, 0.876 | 0.879, 0.875, 0.888 |
| Seconds for the Fortran ocean example's 30 days, from start to exit | 25.0, 23.3, 24.6 | 25.5, 29.9, 25.0 |

That example also went through an upgrade from 9819ecfa in mid-run, a killed leader and a lost durable node. After 3,600 steps it had the reference's digest and all its 40 records.

## The promise that this gave up, and why it cannot be kept

Commit 9819ecfa promised these three things, the first with an exception for just this case.

1. An accepted request is never lost, even if most controllers come back on old disks.
2. A majority goes on after a power cut, once its witnesses are back.
3. While all controllers are up, absent witnesses cause one pause of at most the failure timeout, at a commit or at a restart.

**At a commit.** Stop the nodes, and at that moment take images of the disks of B and C. By (3), A, B and C accept a request. Stop them, put the images back, and start B, C and the nodes.
Every disk that is up is now, bit for bit, as after a power cut at the first moment from which A never returned. By (2) the cluster goes on, against (1). So it is not enough that every controller holds an entry.
To give up (2) in place of (3) does not help. With an image of A too, this is a power cut from which everything has returned.

**At a restart.** Take images of all controllers, accept a request with the nodes up, and stop everything. Put the images back, and start the controllers alone, or beside a new node.
They are as after a power cut at the time of the images. By (3) they lead, and show a state without the request, against (1).

Neither run depends on the number of controllers or on the kind of request. Nor does a file in the cluster's folder help, since that may be read-only, or on the same images. So (1) and (3) conflict whenever no witness is up, and we keep (1).
(3) holds as long as one listed witness is up, and at a commit as long as any node is. `cli/tests/cluster/lost_commits.rs` runs the remedy that each wait names.

We considered having a controller note its log's inode and time of birth, and wait only if those had changed. That tells a restore into a new folder from a power cut.
But an image keeps both, and so does `cp` over the old files, so accepted requests could be lost again. It was not run.
