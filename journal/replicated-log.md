# The replicated log: terms, syncs and elections

## A term of our own

The controller wants three things that openraft does not give: to hear that it leads only after all
earlier commands; to hear promptly that it has lost its quorum; and no gaps among its proposals.
openraft's leader keeps its title without a quorum, refuses writes once its lease is over, and takes
them again, in the same Raft term, when the quorum returns.

So a leader starts each period of leadership by committing a `Begin` record, and our term is the
count of those. `Begin` shares a queue with the commands, so when it is applied all earlier ones are
settled. It costs one more commit for each failover. Forcing a new Raft term instead would make an
isolated leader depose its successor on return. The proposer checks that each batch was appended
before it sends the next, which takes no I/O, and repeats one that was refused.

## One sync

Entries are served from memory. One thread writes whatever has queued up in one redb transaction,
with redb's checksummed one-phase commit. Two-phase commit would double the wait, and guards
against an attacker who can forge checksums and time crashes; whoever can submit a job can run
code anyway. With 10 ms added to each `fdatasync` a commit took 11.6 ms, and with 450 ms it took
452 ms (emulated), so the leader and its followers sync in parallel, once.

Each follower has one message in flight, so commands batch by themselves. Heartbeats and snapshots
have their own connections.

## Figures

From `cargo run --release -p stencil-consensus --example timings`: real, three processes on
loopback sharing one fast disk, on a busy host. Two runs; the first was before the changes below.

| | First | Second |
|---|---|---|
| First leader, from starting the processes | 54 ms | 56 ms |
| One 200-byte commit, median and p99 | 0.76, 1.1 ms | 1.1, 1.7 ms |
| Commits a second, 256 in flight | 125,000 | 84,000 |
| The same, with 300 MiB snapshots being taken; worst commit | 79,000; 33 ms | 83,000; 37 ms |
| Leader killed, until the next leads: median and worst of 30 | 718, 823 ms | 695, 846 ms |
| Leader paused, likewise | 711, 831 ms | 711, 810 ms |
| One 16 MiB commit, with 300 MiB snapshots: median and worst | 245, 299 ms | 270, 360 ms |
| A wiped member votes again, 300 MiB snapshot | 1.9 s | 2.4 s |

Neither large commands nor snapshots caused an election. Large commands are slow, at about
60 MiB/s, and small ones wait behind them; we have not looked into why. When the leader's syncs were
made to fail with "no space", it stopped with that reason and another led 0.7 s later (1.4 s on an
overloaded host).

## Elections on slow disks

openraft's follower campaigns after the lease plus a random timeout: 550 to 800 ms with our 400 ms
lease. We guessed that holding back a member's next campaign, for a few times as long as its vote
took to sync, would be enough for slow disks. It was not: with 96 test processes at once (load
average 200), 16 found no leader in 90 s. Adding 2.2 s to each sync gave the same stall on demand.
Three changes, made together, mended that:

- Votes timed out after 2 s, which was less than one sync. A member that has just completed a
  handshake is alive, so its first reply now gets 15 s.
- The winner and its followers each synced once more, only to note who had won, and the silence
  invited a rival. That note promises nothing, so nobody waits for it now.
- A member whose own vote was slow refuses pre-votes for a while, as well as sending none.

Failover now takes 2.9 s with 450 ms syncs and 16 s with 3 s syncs (emulated, one run each). The
96 seeds then passed, 32 at a time on 8 cores, with a load average of 150.
