# Repairs went at 20 packs a second, however small

Found by an independent tester (a model), on checkpoints and their copies.

**How it showed.** One of three machines returned with an empty disk. A capped job with 10 MB in 1,809 packs committed nothing for 79 s.

**Cause.** A machine got four repairs at a time, and more were ordered only at each heartbeat.

**Fix.** The next are ordered as soon as all have ended.

**Cost.** The leader looks through the short packs more often while it rebuilds.

**Test.** `many_small_packs_are_rebuilt_without_waiting_for_heartbeats` in `crates/controller/src/tests/stores.rs`.
