# Under the Slurm script, tasks' programs ignored SIGTERM

**Who found it.** An independent tester (a model), on what the code assumes of Linux.

**How it showed.** A kernel's `terminate()` did nothing. The job gave 0 where the reference gave -15.

**Cause.** The script starts nodes with that signal ignored, and programs inherit that.

**Fix.** Such a node names the processes above it. In each program and forked child, the preloaded library drops a SIGTERM from one of those, and gives any other the effect that the program has asked for.
The signal is blocked from the start of a program until the library has loaded, so none is lost or obeyed in between.

**Not chosen.** Giving programs the default action is one line. But Slurm announces a preemption with SIGTERM to every process, and a kernel that does not check its program's exit code would then export half a result.

**Cost.** On such nodes, Slurm's signal can interrupt a program's `sleep` or `poll`. A shell that a program starts with `system` or `popen` is unprotected until it has loaded.

**Test.** `python/tests/test_terminated_programs.py`.
