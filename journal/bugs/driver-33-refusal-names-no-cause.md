# A rerun's refusal did not mention the login or the folder

Reports: driver 33, in part.

**How it showed.** An unchanged script was told that "its kernels have other code or settings", when only a variable of the login, or the working directory, differed.

**Cause.** Both are among a kernel's settings, which the message did not say.

**Fix.** It now names both, and says when each counts. The record holds one digest of code and settings, so it cannot say which has changed.

**Cost.** None.

**What remains.** The refusal itself, which is a known issue. Leaving out the variables that a kernel does not name would accept real changes.

That was tried for just thirteen variables of a login, such as `KRB5CCNAME` and `INVOCATION_ID`, and undone. A kernel that read one through a shell command was accepted with another value, and gave 180, where plain Python gives 60 or 210.
No list of names is safe, since a child process or a compiled library can read any of them unseen. Leaving out the folder was not tried: in another one, the same name may be another input.

**Test.** `test_a_refusal_names_the_environment_as_a_cause` and the one that follows it in `python/tests/test_reruns.py`.
