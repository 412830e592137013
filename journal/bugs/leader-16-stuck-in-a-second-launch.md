# A task that stuck in its kernel's second launch took ten minutes

Reports: rest of leader 16.

**How it showed.** The first launch took 10 ms, a task of the second stuck, and the job committed nothing for 100 s.

**Cause.** A worker counted a kernel as new until it had run two launches, since the first is often unlike the others.

**Fix.** One launch is a history. The first includes loading and compiling, so it is usually the longer one. If it is the shorter, the second is judged like any step that is sometimes long.

**Cost.** A sound second launch of over 20 s, and of four times the first, costs one rollback if it is long on only some workers, or on a single core. So it does if it takes over five minutes on all.
After the restart it has twenty times as long, or more.

**What remains.** [The first launch](hangs-7-stuck-in-a-first-launch.md), and the second on a worker that did not run the first in that attempt.

**Test.** `a_task_that_sticks_in_its_kernels_second_launch_*` and `a_kernel_that_is_long_from_its_second_launch_on_*`, in `sim/tests/sim/stuck_tasks.rs`.
