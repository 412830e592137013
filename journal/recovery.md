# When to roll back, and onto whom

## The problem

A rollback costs everything since the last checkpoint, on every worker. A hasty one turns a pause
into lost work, and several for one event make a storm. A late one leaves the whole job idle.

## The choices

These were reasoned from the targets and then tested, not tuned against rivals.

- **Silence is measured on a clock that runs only while this leader does.** It starts at zero with
  the term and gains at most 250 ms between ticks. That one rule covers both a new leader and a
  paused one, with no grace periods.
- **No verdict is stored.** Who is lost is worked out afresh at each tick, until the rollback is
  proposed. A job that had to wait, and whose members all come back with their seats, just goes on.
- **A recovery waits while the picture is still changing:** 150 ms always; up to 700 ms for a node
  to restart its worker, which has the data on its own disk; and until any machine that has been
  quiet for 700 ms speaks or reaches the 3 s of silence. Attempts that commit nothing back off.
- **Where packs are is not in the log.** The first plan was to log each member's list of reads with
  the rollback. But the list depends on the new placement, which the state machine computes, and on
  the inventory, which only the leader has; and it would be stale after a failover. So the leader
  fills it in as it sends each `Join`, and holds the `Join` back while a pack has no copy in reach.
- **Quarantine is for the odd one out.** Three rollbacks in five minutes keep a machine out for two,
  but never more than a third of the machines: if more are failing, they are not the cause. When
  links between live machines [break](stragglers.md#broken-links), the machine in the most broken pairs goes.
- **A crash counts against a task only if its iteration is not committed.** One that has once run to
  its end is not to blame for a crash during a replay.
- **Refusals are logged too.** Otherwise an earlier sending of the same key, still on its way, could
  be applied after the client had been told that it never would be.
- **A failed job keeps its checkpoint,** for `stencil retry`. Its record is cut back to what was
  committed, so a mended driver may differ from there on. Only two such jobs are kept, since each
  holds three copies of its data.

## Seen on real processes

One run of the ocean job on 5 stand-in machines, on a host at load 145, matched the reference after
all of these. Times are from just before the signal to the event in the log.

| Fault | Outcome |
|---|---|
| Worker killed | Rolled back after 0.36 s |
| Machine stopped for 6 s | Rolled back after 3.2 s; grew back 0.3 s after it woke |
| Node stopped for 1 s | No rollback |
| Leader stopped for 1 s | New leader after 0.9 s, no rollback |
| Leader killed | New leader after 1.1 s, no rollback |

## What is left

- Strikes against machines are the leader's own, so a failover forgives them.
- A job that cannot checkpoint keeps 512 MiB of statements, and then takes a [provisional checkpoint](suspicion.md).
  One that has a checkpoint but cannot save another [does so at 1 GiB](bugs/saved-28-uploads-with-two-machines.md).
- A hash of each statement and every value are kept from the job's start: 8 bytes each, for good.
