# The halo transport has no thread, and one connection for each direction

**The problem.** Halos are the only traffic that grows with tasks, and a worker has no core to spare for it: every
microsecond of transport is taken from goodput. The traffic must still be authenticated and encrypted.

**What we built.** `Mesh` in `crates/net` is epoll and rustls's unbuffered interface, driven by the compute threads between
tasks. A frame costs one `send`, one `epoll_wait` and one `recv`, and frames that share a flush share those.
We did not build a version with an I/O thread, so we have no figure for it.

**Figures.** Real, on loopback, on a 32-core Xeon virtual machine that others were using (load 6 to 8), from
`cargo run --release -p stencil-net --example mesh_cost`. Each is the range of four runs, in µs. CPU covers both ends and
the kernel. The bare TCP rows make the same system calls with no framing or encryption, so they are the floor.

| | Frame | One-way latency, median | 99th percentile | CPU a frame, alone | CPU a frame, 8 to a flush |
|---|---|---|---|---|---|
| Mesh | 1 KiB | 5.0–5.1 | 7.7–13.9 | 3.7–3.8 | 0.8–0.9 |
| Bare TCP, a connection each way | 1 KiB | 5.3–9.8 | 7.7–19.4 | 3.0–3.1 | 0.4 |
| Bare TCP, one connection | 1 KiB | 4.0–4.2 | 5.9–8.0 | 2.2–2.3 | 0.3–0.4 |
| Mesh | 8 KiB | 8.6–8.8 | 16.0–18.4 | 6.3–6.5 | 3.9–4.1 |
| Bare TCP, a connection each way | 8 KiB | 6.8–12.5 | 13.0–24.9 | 3.3–3.4 | 1.1–1.2 |
| Bare TCP, one connection | 8 KiB | 5.4–5.7 | 9.9–13.8 | 2.7 | 1.1–1.2 |

A poll with nothing to do takes 0.16 µs. Latency is noisy (one run of 64-byte frames had a median of 9.9 µs, the others
5.5 to 5.9); CPU is steady. A real network card will add to every row.

**What follows.**

- *Sharing a flush matters most.* It makes a 1 KiB frame four times cheaper, which no change below comes near.
- *One connection for both directions* would save 0.8 µs of a lone 1 KiB frame, and under 0.1 µs of a batched one, because
  acknowledgements would ride on data. It needs a tie-break when both sides dial at once (the usual case), a lock shared by
  senders and the poller around the TLS state, and a way to close one direction without causing a rollback in the other.
  We kept a connection each way. Measure again on a virtual network card, where a packet costs more.
- *rustls still allocates and copies* once for each record received and more for each sent, even unbuffered; our own
  buffers are reused. In a profile AES-GCM took 9.9% of the samples, all copying 3.0% and `free` 0.5%. A record layer of our
  own could win only part of that, and would be cryptography to maintain.

**Two traps.** Events are edge-triggered, so a connection whose 1 MiB turn ends re-arms itself. And "skip the flush if
another thread holds the lock" strands a frame pushed just as the holder leaves; a counter of requests makes the holder go
round again.

**Failure detection** is the kernel's: `TCP_USER_TIMEOUT` of 4 s, with a keepalive probe each second. With loopback taken down
in a private network namespace (one run each), a 2 s cut broke neither an idle nor a busy link and lost none of 285 frames.
A lasting cut was reported after 3.2 s on the idle link and 4.4 s on the busy one. The kernel also counts a full receive window
as silence, so a worker must poll every second or so even when all its cores are inside long kernels.
