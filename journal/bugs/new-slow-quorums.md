# No controller led while every quorum was slow (narrowed)

Reports: *rest of slow leader*, which [the first fix](new-slow-leader.md) left. It is fixed up to a delay of about 300 ms each way.

**How it showed.** With 150 ms each way on all links between controllers nobody led, and from 100 ms a dead leader was not replaced. So it was if one controller was that slow, and another was down or partly cut off, or the witnesses were away.

**Cause.** Raft takes writes only within a lease of when an answered heartbeat was sent. And it asks for pre-votes every 150 to 400 ms, so each late grant began another election before the last could end. Both timers are fixed when Raft starts.

**Fix.** `consensus/src/member/slow_links.rs`, which does nothing while round trips are short.

- If a follower's last two heartbeats each took over 150 ms, the next goes out in the background, and Raft is answered at once. That ends when the follower refuses one, or is a lease overdue.
  That answer names no entry, and Raft takes only the time from the answer to a heartbeat, so it renews only the lease. A commit still needs real, certified acknowledgements, and `Log::confirm` now also waits for a quorum's real answers to messages that were sent after it began.
- A pre-vote is dropped if a leader was heard meanwhile, or if this member voted within twice the time that it took. The second voter by id waits twice as long, and so on, which settles a split vote. Without witnesses the slowest voter's time counts. To Raft this is a loss of messages.
- A new leader ignores complaints for twelve more round trips. On real processes it had handed over just before it could serve, since the nodes kept coming back to its follower.

**Cost.** No format changes. A far leader that is cut off learns of it a round trip and a lease later, and confirms nothing meanwhile. At 230 ms each way a submission takes 2.5 s or more, and a failover about 20 s.

**What remains.** A connection takes three round trips, and is given 2 s. So beyond about 330 ms each way a leader serves only on the connections that it has, and none is elected.
An attempt gave the handshake longer if its socket had been slow to open. On real processes a leader was then replaced in 29 s at 400 ms each way. At 600 ms the election took 50 s, and the next request timed out.
Followers also lose sight of the leader between heartbeats there. It was dropped, since it only moved the limit, and made every restart wait longer for a distant controller.

**Test.** `members_that_are_all_far_apart_*`, `a_slow_member_that_every_quorum_needs_*`, `a_far_leader_that_is_cut_off_*` and `a_far_leader_has_longer_*` in `consensus/src/tests/slow_links.rs`. Neither the simulator nor the model check has leases.
Nine minutes of the audit's load, with 230 ms on every link between controllers while they were killed, paused and cut off, broke no promise (seed 31001, 60 faults). The longest stall was 33 s.
With five controllers (seed 31003, 48 faults) one job missed the 60 s bound. An election took 18 s, and it then replayed 38 iterations at about one a second until the delay ended. Two of its machines shared a slow link, as in *rest of simulator seeds*.
What remains is `log/controllers_are_far_apart.py` among the known issues, whose control is the first case with a failover.

**Later.** The limit of 330 ms has been lifted since: see [the waits](../waits.md).
