# Grants down a tree

## The problem

A driver that reads a value of every step gets one block a grant, so the leader sent and received a message for each worker at each step.
That cost about 11 µs a message on its one network thread: 27 ms a step at 1,200 workers, where the first user's step has 20, and 250 ms at 12,000.
Scalar arguments were encoded for each worker too.

## The options

| Option | Verdict |
|---|---|
| Several network threads | Not built. At best it divides the cost by the leader's cores, and 12,000 workers would need over twelve |
| A tree that the leader describes in each grant | Not built. Each grant would carry every rank's address |
| **The reduction tree, as a fast path only** | Built. Its links exist, its patches cost what changed, and a lost inner rank already means a rollback |
| Reports merged into one watermark | Not built. The balancer, the ledger and the search for the hindmost rank each read every rank's report, and would need a second source |

So the ordinary reports travel up in bundles, and the leader takes each as before. Three rules keep the tree from deciding anything but speed:

- **A report with values, files or histories goes directly,** and so do that rank's later ones until those are committed. Otherwise a bundle could overtake it, and the leader would commit without them.
- **A direct grant is preceded by the rank's unfinished relayed ones,** so a gap in direct grants is still an error. A relayed grant that overtakes a direct one waits.
- **What is late is repeated directly.** That covers a lost session and a changed tree, and tells the leader which ranks are behind, since a stuck rank holds up its ancestors' bundles.

The wait for a grant is now timed by the engine, since the session no longer sees every grant.

## Measurements

`stencil bench control --lockstep --total-workers W`, on a quiet virtual host of 32 cores, three times in turn. Three real controllers keep the log. The workers are emulated:
each has a TLS connection to the leader, and they reach each other through channels, so a real network adds up to eight hops. The figures are milliseconds a step.

| Workers | Direct (ca02626e) | Down the tree (09180bd3) |
|---|---|---|
| 120, which stay direct | 6.0, 6.6, 6.8 | 5.6, 7.0, 5.4 |
| 300 | 9.9, 10.0, 8.5 | 3.5, 4.7, 5.0 |
| 1,200 | 27, 27, 33 | 6.5, 9.5, 8.3 |
| 3,600 | 100, 83, 100 | 15, 16, 14 |
| 12,000 | About 250 | 38, 37, 34 |

The tree begins at 256 ranks. There it saves about 5 ms, which four hops of 1 ms would nearly use up. That threshold is reasoned, and was not measured on separate machines.

**What stands in the way of 20 ms at 12,000.** The leader still takes each rank's report. In a profile on a busy host, reports were 44% of its turns, spread over five ordered maps, and the balancer's windows 29%.
Only a merged watermark, with each rank's figures sent a few times a second, would end that.

## Wrong guesses

- **A new leader was thought to need nothing.** The simulator found a job that hung after a failover: a rank's report waited in the tree for a grant that the old leader had relayed, and the new one had no reason to repeat. A new session now sends all earlier grants' reports directly.
- **A second was thought to be longer than any grant.** Grants of 64 blocks last longer, so the leader repeated most of them. The patience now includes the time that the last grant took.
