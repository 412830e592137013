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
