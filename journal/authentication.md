# Two certificates, no host names, no clock

**The problem.** Whoever can connect can run code, so every connection is mutually authenticated. Yet nobody should have to
manage certificates, and 12,000 workers must be able to reach a new leader at once.

**What we built.** Creating a cluster makes an authority, signs one certificate for the cluster's processes and one for
clients, and forgets the authority's key. A certificate's only name is its role, and only the cluster's may serve. Both are
checked at a fixed date, so neither addresses nor clocks can lock anyone out. The price: one holder cannot be revoked, and
the cluster's processes are not told apart. To change keys, make new files and restart.

A listener runs up to 16,384 handshakes at once and drops the oldest to make room. A cap that made newcomers wait would let
silent strangers fill it.

**Figures.** Real, on loopback, 4 threads on each side, on a 32-core machine that others were using, from
`cargo run --release -p stencil-net --example crowd -- 12000`:

| Signatures | Key exchange | Time to admit 12,000 | Host load |
|---|---|---|---|
| P-384 (rcgen's default) | P-384 (rustls's default with ring) | 8.3, 8.5, 8.6, 10.9 s | 6 |
| Ed25519 | P-384 | 3.4, 3.5, 3.6 s | about 8 |
| P-256 | P-384 | 3.2, 3.2, 3.3 s | about 8 |
| **P-256** | **X25519** | 1.3, 1.6, 1.8 s | 36 |

**Wrong guesses.** Eight seconds looked like SYN retries after an overflowing accept queue, but the overflow counter did
not move in the slowest run. A profile showed generic big-number arithmetic: both libraries default to P-384, for which ring has no
fast code. We fixed the signatures, thought that was all, and needed a second profile to find the key exchange.

In the same runs a connection with its `Outbox` held 12 to 14 KiB at the listener, a broadcast to all 12,000 with a reply
from each took 49 to 85 ms, and one stream of 1 MiB frames carried 1.5 to 2.5 GB/s.

**The provider.** rustls 0.23.48 deprecates its `ring` provider, for one reason: it has no post-quantum key exchange. We keep it.
The other provider, `aws-lc-rs`, was not built or measured. `ring` also serves the mesh's cipher and the digests of secrets, and the second is in a crate that
the MPI library depends on. So a change brings either two libraries of cryptography, or a much larger C library into that build and the portable wheel.
The price of staying is that someone who records a cluster's traffic today could read it with a quantum computer. Change when that matters to a user, or rustls removes the provider.
