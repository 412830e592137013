# An upgrade from 9819ecfa repeats lines of tasks' logs

Found by an independent tester (a model), on the operator's tools.

**How it showed.** After `down`, `up` and the same driver, a kernel that summed its own log gave 7806 for 7260. 9819ecfa alone does so too.

**Cause.** Inferred, and not traced: that release noted no lengths of logs, so the first rollback neither cuts them nor marks them as uncut.

**Fix.** None was tried.

**Test.** None, since it needs a running job of that release.
