# A rerun's refusal did not mention the login or the folder

Reports: driver 33, in part.

**How it showed.** An unchanged script was told that "its kernels have other code or settings", when only a variable of the login, or the working directory, differed.

**Cause.** Both are among a kernel's settings, which the message did not say.

**Fix.** It now names both, and says when each counts. The record holds one digest of code and settings, so it cannot say which has changed.

Thirteen variables by which programs find a login's services, such as `KRB5CCNAME`, no longer count for a Python kernel, unless its code or data names them or the script has set them. They are still sent.

**Cost.** A kernel that builds one of those names from pieces, and computes with its value, is not refused for another value.

**What remains.** The refusal for any other variable, for a library that reads the environment, and for the folder of one that opens files. Leaving those out was not tried, since it would accept real changes: any variable may be the one that a kernel reads, and in another folder the same name may be another input.

**Test.** `test_a_refusal_names_the_environment_as_a_cause` and the one that follows it in `python/tests/test_reruns.py`.
