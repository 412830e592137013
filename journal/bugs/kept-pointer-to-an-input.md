# A kept pointer to an input could change it unseen

**Found by** a developer (a model), who asked why the contract had gained the rule that a pointer is valid only until its task ends.

**How it showed.** A library that linked to an installed one kept a pointer to an input. A later task, which did not read that field, added 1,000 through it, and the job did not fail.

**Cause.** [An earlier fix](system-call-on-an-input.md) gave such libraries writable inputs, so that an installed library's `read` into one would show in its hash. But only the running task's inputs are hashed.

**Fix.** Workers lend every task its inputs in read-only memory again. Audits get the writable ones.

**Cost.** An installed library's refused `read` is noticed only in an audited task, or as a task's last error. It cannot change the input.

**Test.** `test_a_write_through_a_kept_pointer_to_an_input` and the next in `python/tests/test_every_task.py`.
