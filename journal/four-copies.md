# A remote halo is copied four times

## The problem

With real kernels, four workers of two cores took about twice as long as MPI over TCP on the same eight CPUs. A profile put the difference in
the transport: a halo for another worker was copied 14 times. Most copies went to memory that was cold, or that another core had written last.
[The first design](halo-transport.md) had judged a record layer of our own not worth having, from 1 KiB frames on one thread. Real halos have 7 to 40 KB.

## The options

| Option | Verdict |
|---|---|
| rustls's record layer | Even unbuffered it copies and allocates for each record, and a record holds at most 16 KiB |
| TLS in the kernel | It needs a kernel module that many clusters lack. Not tried |
| rustls's QUIC packet keys | They encrypt in place, but come only from a QUIC handshake |
| No encryption | A prototype gained at most a tenth more |
| One contiguous record for each flush | Simplest, and best for small halos. Large ones are copied six times. Not built |
| A tag and a buffer for every halo | Four copies, but each small halo pays for a tag, and each record for a second read. Not built |
| **Both: small frames inline, large payloads attached** | Chosen |

TLS authenticates the peers and yields a secret for each direction, and AES-GCM from `ring` does the rest.
[The threat model](../docs/threat-model.md#records-between-workers) has the format and the argument. A payload of 4 KiB to 1 MiB keeps its buffer from
the cut to the socket, and from the socket to the inbox. Each owner swaps it for a spare. So the copies are the cut, the write, the read and the margin. The
first 8 KiB of a record are read ahead and copied once more, so that a record of small frames takes one read. The 4 KiB and the 8 KiB are estimates, and were not tuned.

The sealed buffers are also the copy that is kept for [resending](reconnecting-links.md). When a connection fails, its records are opened in place, and
the next connection seals them again. Records are opened by whichever core polls. Another core that wants to poll goes on with other things, and does not wait.

## What it gained

Real, on a 32-core AMD guest that ran nothing else, with `bench/mpi/compare.py`. The figures are Stencil's time over the repaired rival's, for four workers of two cores.
Old and new ran in turn, and every digest matched MPI's. The new code also has [pinned cores](one-policy.md) and cheaper land masks. MPI's own time varied by up to 45% between runs.

| Case | 46e52b2 | New | Target |
|---|---|---|---|
| 0.1 ms tasks | 2.12, 1.89, 1.86 | 1.23, 1.63, 1.39 | 1.35 |
| 0.4 ms | 2.30, 2.48, 2.28 | 1.29, 1.50, 1.56 | 1.05 |
| 7 ms | 1.34, 1.43, 1.31 | 1.06, 1.14, 1.16 | 1.05 |
| With land | 1.22, 1.48, 0.84 | 0.90, 1.15, 0.81 | 0.90 |
| The solver | 1.38, 1.30, 1.47 | 1.28, 1.31, 1.37 | 1.3 |

**The first three targets are missed.** Encryption and the system's copies now take 8-10% of the CPUs, and waiting takes about 30%. Half of what is left over MPI is the controllers
and the driver, which share the eight CPUs here. They use only a quarter of a core, but when they displace one core, all eight soon wait for it. One job moved them to
other CPUs and back ten times, with MPI runs in between. These are the medians of five, in microseconds a step, for two such jobs:

| | Controllers share the CPUs | Controllers elsewhere | MPI |
|---|---|---|---|
| 0.1 ms | 361, 342 | 295, 288 | 266, 233 |
| 0.4 ms | 782, 855 | 663, 764 | 613, 606 |

So the next thing to try is cheaper commits, and after that, reading two peers' sockets on two cores at once.

The ocean benchmark has small halos, and we expect no gain there from copying less.

## Sharing a connection without moving

A link used to start on its own connection, and later move to its peer's, with an exchange of goodbyes. Now it chooses once, when its own connection opens and before it
has sent anything. The listener's introduction says whether its own link is connected already. If so, the dialer takes that connection. If not, the two are dialling
at once, and the greater id takes the other's. That removed 90 lines and a timeout. Even so, the mesh is about 100 lines longer than it was.

A connection each way would be simpler still. On eight machines the ocean then took 24.2, 23.4 and 23.9 ms a step, against 23.2, 23.3 and 24.2 with one connection. That
is within the noise, but points the same way as the six earlier pairs, so sharing stays.

## What the review found

A model that had not written the code attacked it (`crates/net/src/tests/attacks.rs`), and found no reuse of a nonce and no forgery. The faults were all in what a receiver forgets.

- A goodbye discarded a half-received frame but left its link open. Late records from an older connection were then parsed from the middle of that frame.
- A link was forgotten after four minutes, so a sender that had been paused for longer resent from the start, and a frame arrived twice. A closed link is now remembered for good.
- A connection whose goodbye could not be written was dropped with data unread.
