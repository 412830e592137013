# Compressing pieces on the wire

## The problem

On shared machines a save lasts as long as its links need for twice the state. Real fields are smooth and have land, so they can be sent in fewer bytes. The main job's fixed tiles are noise, and must not pay for that.

## The options

| Option | Verdict |
|---|---|
| Compress each piece once, and keep the result until it has three copies | Not built. Every piece leaves once before any leaves twice, so a worker would hold its whole state a third time |
| Compress in the pack's format, for each copy as it is sent | Not built. It would also spare the disks. But the index comes first and could not give the stored lengths, so a move could not seek to one tile, and the local copy would cost a compression too |
| **Compress between machines, and store the original bytes** | Chosen. Formats, reads, checksums and the judging of a store's room stay as they are, and each end of a transfer needs 256 KiB |
| Compress only while the socket is the limit | Not built. A sender that waits for a core looks like one that waits for its link |

LZ4 is the crate `lz4_flex`, which has no unsafe code. The shuffle is a few lines of our own, since Blosc's would bring a C library. Each piece is judged by 16 samples of 16 KiB.

## Figures

These are from the production codec in a release build, on one core of a crowded host. The ocean is the Fortran example at 1° with 20 levels, after 1,500 steps, which is 39 MB. Each cost is from three runs.

| | LZ4 alone | With the shuffle | Core-seconds a GB to compress | To expand | The sample takes | It is sent |
|---|---|---|---|---|---|---|
| The ocean | 1.56 | **1.81** | 1.28 to 1.45 | 0.96 to 1.16 | 0.2 to 0.3 ms | Compressed |
| Noise | 1.00 | 1.00 | 0.38 to 0.44 | 0.46 to 0.55 | 0.1 ms | Raw |

So the ocean sends 45% fewer bytes. We have not timed a whole save with and without compression.

## What it costs

Two copies travel, so a state that shrinks costs about 4.8 core-seconds a GB more, less what the cipher and the sockets save. That is a loss where links are faster than disks, or than about 3 GB/s, which is what a worker's four threads can compress.
Nothing is compressed for the worker's own store or for a loopback address, so a cluster that `stencil up` starts on one host pays nothing. Restores, moves and repairs still travel raw.
