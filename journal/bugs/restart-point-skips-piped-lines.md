# Lines for a program's input were lost with the skipped steps

**Who found it.** An independent tester (a model), from reading the code.

**How it showed.** A script piped a line to `cat` in each step. After a rerun, the skipped steps' lines were missing.

**Cause.** Only regular files were flushed before a restart point.

**Fix.** The input of each running `Popen` is flushed too.

**What remains.** Stencil cannot flush what that program itself buffers.

**Test.** The case `pipe` in `python/tests/test_ordinary_loops.py`.
