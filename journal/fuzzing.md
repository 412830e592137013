# Fuzz what is done with a message, and not only its decoding

**The problem.** Nearly every decoder is derived, in safe Rust. The danger is a message that decodes and is absurd, for the
state machine applies it on every controller, and again after each restart.

**What we built.** Targets live in their crates, under `cfg(any(test, fuzzing))`, so they reach private decoders and are in no
release. One function serves both libFuzzer and a deterministic test. A cargo feature would have done too, but it would
rebuild the crates whenever the set of packages changed. The `client` target plays decoded requests against a leader and a follower.
Where a checksum guards a format, the target forges it, or no input would get past.

**Figures.** Real, on a busy host, 200 s each: `frames` 20 million inputs, `stream` 17, `messages` 9.8, `packs` 7.6, `log` 4.2,
`raft` 4.0, `access` 2.2, and `client` 0.26. None failed.

**Wrong guess.** We nearly believed that. But the export that seeded `client` was followed by too few steps to use what it
had restored. With a richer seed, the quick test found in seconds that **a forged export marker panicked the controllers**: its
structure was taken as it came, where statements are checked, and a grid with more axes than periodicities did it. A
structure from outside is now rebuilt through the checks, and must come out equal. After that, 3 million more inputs
to `client` found nothing. Seeds mattered more than time.

Reading for limits found three more gaps. Clients could open any number of connections; the controller's input queue was bounded
in frames and not in bytes; and a refusal quoted a name of any length into the replicated table of retry keys.

## MPI, files and migration

| Decoder | Target | Inputs in 90 s, on an overloaded host |
|---|---|---|
| A rank's image | `images` | 4.4 million |
| Rings and packets, at a relay | `packets` | 620,000 |
| Ranks' notes and lists of outputs | `notes` | 44,000 |
| Tasks' kept copies, set-ups' kept files, hosts' requests | `copies` | 55,000 |
| Drivers' marks | `marks` | 5,500, since each makes folders |
| The preloaded library's messages | `calls` | 2.3 million |
| Orders of ghost zones, recalls, votes, kept variables | `messages`, `frames` | 3.7 and 3.3 million |
| The log in both formats. The first has only made-up seeds | `log` | 820,000 |
| An export's list of files | `client` | 250,000 |

They found four faults. A kept copy whose length differed from its trailer's was accepted, so **a rollback would have put back wrong bytes**. So was a trailer longer than its file.
An absurd process id in a note, and an absurd moment in a mark, each panicked a debug build. Reading the relay showed a fifth: it believed the rings' positions and the packets' headers,
which a model's stray write can change, so a worker could ask for any amount of memory. The job now fails, and says why.

**Not fuzzed.** Notes and copies are read but not obeyed, since they may name any file, and a copy's contents have no checksum. A rank trusts the messages of other ranks, as under any MPI.
A worker trusts the length of a ghost zone's refresh, and what an order says once it has decoded.
