# When C or Fortran crashes or stops

**The problem.** Porting two real codes showed that a segmentation fault gave no line, even with `-g -fbacktrace`. A deliberate
`STOP` killed a worker three times before the job failed. Both, and bounds errors too, were blamed on "variables that another kernel sets",
which was a guess. And `stencil.build` compiled everything at each run.

## Backtraces

| Option | Why not |
|---|---|
| gfortran's own `-fbacktrace` | Its handlers are installed by a Fortran main program, and a library has none |
| Send addresses, and let the driver look them up | Debugging data need not be shipped. But `stencil wait`, the events and the dashboard would show bare addresses |
| Rust's `std::backtrace` | It lists the process's libraries once, and ours are loaded and unloaded many times |
| **Unwind in the signal handler, and read the library's file with `addr2line`** | **Chosen** |

Only the last was built. The handler allocates, which is safe enough: Stencil's allocator is not the heap that the kernel may have damaged. It marks the
task before it reads the stack, so a second fault loses only the backtrace, and an alarm ends a handler that deadlocks. It has a stack of 1 MiB, so an
overflow is reported too. The first thread to crash reports and any others wait, since a bug usually hits every core at once. The text reaches the node in
the file that already names the task.

`stencil.build` passes `-g1`, which has lines and inlined calls but no variables. The library's bytes must not depend on where it was built, so folders
are mapped away. They do now depend on line numbers.

A crash still rolls back twice before it fails the job, since memory or hardware may be at fault.

## `STOP`

`STOP`, `ERROR STOP` and the run-time library's errors all end in `exit`, and each copy of a library already has its imports redirected. So `exit` fails the task.

| How to leave the kernel | Why not |
|---|---|
| Let the worker die, and mark the death as deliberate | It needs a new field in three messages, and would still end the reference run's process, which may be a notebook |
| Unwind, as a wrong call to `stencil.h` does | C++ declares `exit` never to throw, so a caller with destructors would end in `std::terminate` |
| **`longjmp`** | **Chosen.** It costs a `setjmp` for each task, with no system call |

The copy is unloaded afterwards, since it may have stopped with a unit locked. Its `write` and `writev` are redirected too, so the error can quote the text of the
`STOP`, or the `print` before it. At first that missed the `print` when standard output was a file, which gfortran buffers.

## Blame

The advice about variables is now given in one case only, in which it is known to apply: the task has just succeeded, and crashes when its audit runs it in a fresh copy.

## The cache

A stale object file would be a wrong answer with no error, so the key must cover all that the compiler reads. Hashing the sources' folders would miss
`#include "../common/sizes.h"`. So each build asks the compiler for the list (`-M`), and hashes those files. That pass also writes Fortran's module files, so only objects
are cached, and a change recompiles just the files that see it. gfortran lists files only when it preprocesses, which can change a `.f90` file, so the pass runs on a one-line file that
includes the source. The ocean example's kernels took 3.3-5.0 s to build on a busy host, and 0.31-0.39 s from the cache (real, three runs each).

**A wrong guess.** Users of a module were compiled twice, because a module file's first line names the source that wrote it, and that differs between the two passes.
