# A record during a save takes more memory than is documented

**Found by** a model, in an audit. It is still open.

**How it showed.** A worker with 32 MiB of state, all of which goes into each record, peaks at 330 MiB. The documents allow 266.

**Cause,** from reading the code. While a writer stages a record, the worker holds the messages that make it up, the host's reply in the mailbox, and the staged copy.
A save may still hold the record before, beside its copy of the state. That is four records, where the bound has three.

**An attempt that failed.** We took the messages to be held twice, since `arena::share` keeps a buffer's private memory. Moving them into the arena before the task gave 325 MiB, in one run of each, so it was undone.

**What is left to try.** A host could write a list straight into the arena, and so need no mailbox for it. That was not built.

**Test.** `engine/worker_peak_with_output_and_checkpoints`, among the known issues.
