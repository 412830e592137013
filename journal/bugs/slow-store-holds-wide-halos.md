# One slow store stopped a job with wide halos for minutes

**Found by** an independent tester (a model), on [the fix for halos' memory](memory-for-halos.md), which caused it.

**How it showed.** The link to one store slowed to 200 KB/s, and the job committed nothing for 96 s. With a store that took nothing, it stood for 8 s at every checkpoint.

**Cause.** The pause for a save had a limit only on the time between two buffers, so it lasted as long as the slowest store needed. It held back the next checkpoint too, which would have avoided that store.

**Fix.** A pause lasts 10 s at most, and ends after 5 s in which nothing is sent. After either, none begins for 330 s.

**Cost.** In that time the worker can pass its documented memory, as it did before there were pauses. During a pause, `stencil why` still says that the worker waits for a grant.

**Test.** Those of `worker/src/engine/run/headroom.rs`. They replace one that asked a pause to last however slow its save was.
