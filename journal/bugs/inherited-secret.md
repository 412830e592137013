# A program can silently miss a credential that only the driver inherited

**Who found it.** A developer (a model), while closing the other ways to read one.

**How it showed.** A kernel ran `printenv | grep ^HASH_`. The driver's login had `HASH_KEY`, the nodes did not, and the answer differed from plain Python's.

**Cause.** Secrets are not sent, and a read from a program's own copy of the environment makes no call that could be watched.

**No fix exists** while two promises stand: that a secret is never sent, and that an unrelated token stops no job.
Take two programs that copy their environment, as every shell does. One ignores the token, and one computes with it under a name that it builds. [No observer can tell them apart](../job-environment.md#no-rule-ends-it).
The first must run, so the second runs too, and it can be right only if its machine has the value.

**Encrypting the log does not change that.** It would let the value be stored safely, and the case holds if the variable is sent, as its control with an ordinary name shows.
But what is sent reaches every worker, and any client that takes over the job: `test_a_program_keeps_the_first_value_until_the_job_is_resumed` has a second driver read the first one's variable.
Since the two programs look alike, every token of every login that starts a program would be given to all the cluster's users. That is the worse bug, so it was not built.

**Test.** `testing/known_issues/driver/program_lacks_an_inherited_secret.py`, which is expected to fail.
