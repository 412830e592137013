# A rerun's refusal did not mention the login or the folder

Reports: driver 33, in part.

**How it showed.** An unchanged script was told that "its kernels have other code or settings", when only a variable of the login, or the working directory, differed.

**Cause.** Both are among a kernel's settings, which the message did not say.

**Fix.** It now names both, and says when each counts. The record holds one digest of code and settings, so it cannot say which has changed.

**Cost.** None.

**What remains.** The refusal itself, which is a known issue. Leaving out the variables that a kernel does not name would accept real changes.

**Test.** `test_a_refusal_names_the_environment_as_a_cause` in `python/tests/test_reruns.py`.
