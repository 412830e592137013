# Which waits are bugs

## The problem

The known issues listed seventeen ways in which a job or a cluster waits. In twelve, two runs look alike until Stencil must act, and need opposite actions.
Those are now [limits](../docs/promises.md#waits), each with its proof, and their scripts still run. The other five had no such proof.

## Distant controllers

A dial takes three round trips and was given 2 s, so beyond 330 ms each way no election could open a connection.

| Option | Verdict |
|---|---|
| Give the handshake longer if its socket was slow to open | [Tried earlier](bugs/new-slow-quorums.md). At 600 ms the election took 50 s, and the next request timed out |
| Double the limit after each failure | Not built. A dead member would be noticed later, and a healed link would wait for TCP to resend an old attempt |
| **Let the call fail after 2 s as before, but let its dial go on, and give the connection to a later call** | Chosen. Nothing changes for a member that is near or dead |

With 600 ms each way on real processes, and the leader killed, a request was accepted within the 60 s in three runs of three, on a host with a load of 40 to 220.
`testing/audit/distant_controllers.py` is that test. In 16 later runs, up to eight at once with a load of 20 to 30, two missed the 60 s. In one no controller led; in the other a request had taken effect although its command failed, so its repeats were refused. Of the eight that were timed, three were answered after about 30 s, and four after over 41 s. So the wait is narrowed, and not gone.
That request's exit code was not noted. In three more runs, eight clients gave each request a name of its own: none of the 49 that exited with 3 had taken effect, and the 19 failed ones that had all exited with 4, which says that the outcome is unknown.
A test of whole elections in one process passed too, but took 68 s at 400 and 600 ms, so the unit test only asks that a far member is reached.
Longer delays were not tried. From 1 s each way, a request on an open connection outlasts its 2 s.

## A flapping link to the leader

Each reconnection of a holder renewed the 5 s of grace before its copies are made again, and its sessions were too short to answer for them.
To add up its absences, as first proposed, would be slow: the leader notices one only after 3 s, so a link that is down for 3.2 s at a time would add 0.2 s in each.
So the grace now runs from the first absence, and is renewed only after 20 s without one. The three rhythms that stalled for 88 s keep the bound.
The cost is that a node which restarts twice within 20 s has its copies made again at once.

## A broken link beside a stutter

One end of a broken link is left out. If the other then stuttered, the job stayed there, since no other machine was free. Now the two change places (`health/exchange.rs`).
[An earlier attempt](bugs/untested-link.md) acted after 24 s, and a stutter of 45 s then cost two rollbacks. This one differs in two ways.

- It waits until the job has lost 40 s, which is about as late as the bound of 60 s allows. A job that still commits, or that is in a replay, also waits until it has lost as much as the rollback would undo.
- It rolls back at once, and does not first wait for a hand-over across the broken link.

A stutter of 40 s costs no rollback. One that ends just after the exchange costs one that it need not have, as it would with any limit.
A test demanded that a job stay on such a machine for 300 s. It was meant to check that pauses are not taken for a working link, and now does so with a job that has more to lose by a rollback.

## Slow links between workers

The leader timed only its own round trips. Having workers time their links was thought to need new messages, but the tests of links that end a quarantine already make a handshake, which the leader can time.
While round trips are being timed at all, each machine now tests one peer a second, in turn. A machine whose quickest test, to at least two peers, is far above the median counts as distant, and the existing rules do the rest.
It costs a handshake a second for each machine, while a job with slow blocks waits or a machine is quarantined. It has run only in the simulator, whose tests of links had ignored delays between workers.

## A new start on a slow network

The balancer priced a new start at the job's age. After a slowdown that is too little: in its model, a job whose tasks became forty times slower after 400 iterations started again for "a stall of 36 s".
The price is now at least the iterations so far at the present pace. The simulator's scenario had forced the new start on the leader, so no rule could have passed it. The balancer's test replaces that half.

## What remains

- A stutter that begins while a job repeats lost work can still miss the bound. It takes 18 s to tell a stutter from a bad moment, and a rollback then adds all of the replay so far to the stall.
  With an exchange, one such job stalled for 135 s. Another, whose last machine runs for two fifths of the time, came to stall for 304 s where it had stalled for 151 s, since the exchange undoes its replay just before that ends: at 487 s, a few iterations short of the 198 that it had to repeat. The rule waits until the stutter has cost as much as a rollback would undo, which suits work of unknown length. A replay's length is known, so the rest of it must now also cost more than the whole would on the other machine, and that job stalls for 144 s. To weigh only the rest gave 81 s, but exchanged the ends in a test that requires a job with 800 s of unsaved work to stay. The scenario that counts the stalls for a link and a stutter together still fails, as do two in which a second fault follows an eviction.
- The [unexplained stall](bugs/new-suspension-tests-raced.md) has no known cause.
