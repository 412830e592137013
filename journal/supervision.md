# Telling dead from slow, and whom to blame

These were settled by reasoning about faults and checked by tests. Only the last part has figures.

## Silence

A worker is killed after 3 s without an answer. Three things could look like that and are not:

- **A long kernel.** The answer comes from a thread that does nothing else. The price is that a
  deadlock inside the worker is not silence; `stencil why` shows it instead.
- **No free core.** From 1.5 s the node looks at that thread in `/proc`. Runnable counts as an answer.
- **The node's own pause.** Its clock advances at most 200 ms a tick, so time that it slept through
  is held against nobody.

## Blame

Three crashes in one task fail the job, so a wrong accusation turns a fault into a lost run. Each core
writes its task to shared memory, which the node reads after the death. Telling the node by message
would cost a system call a task, and a report from a signal handler would miss SIGKILL.

A thread that faults or calls `exit` marks its own slot, so innocent tasks on other cores are cleared.
After a SIGKILL nobody can. Our first plan was to suspect every running task then, as that is how
running out of memory looks. But so does an operator's `kill -9`, and with long tasks three of those
land in the same one. So a SIGKILL counts only on evidence, of which there are two kinds.

**The kernel sent it.** At first this was retried for ever. We weighed three ways to tell:

| Option | Verdict |
|---|---|
| Count kills that come at the same place, and equally long into the task | A script that kills a worker whenever it prints a line looks exactly so, and one of our tests does that. No threshold makes chance *never* fail a job |
| Define `kill` and `raise` in the worker | Misses raw system calls, and does nothing when the worker is a Python extension |
| **A seccomp filter on the threads that run kernels** | Chosen. It turns a fatal signal to the worker's own process into a SIGSYS on the sender, which marks its task and then sends the signal |

The filter adds 10 to 19 ns to a system call (real: `getppid` in a C program with a filter of the same shape, 5 runs,
on a host at load 80). It needs `no_new_privs` unless the worker is
privileged. Where it is refused, the worker says so and runs without. It does not see `sigqueue` or a
signal to the process group, and a child of a kernel that tries to kill the worker dies itself.

**Memory ran out.** The count of out-of-memory kills must have risen since the worker's last answer but one,
under a second before, and the count is the node's control group's if there is one. At first it was the
machine's, over the worker's whole life, so a neighbour's kill could turn an operator's into an accusation.
Nothing says which task took the memory. We used to name the first that had been running three times, which
could be a bystander. Now all of those are named. `cli/tests/crashes.rs` has real kills in a group of 512 MiB.

A Python kernel's own process is [judged on the same evidence](python-kernels.md#when-a-host-dies), except that the
count is compared with that at its start. So there a neighbour's kill can still turn one of an operator's into an accusation.

**Retried for ever at first** ([no longer](stragglers.md#kills-for-memory)): kills by a user-space memory watchdog, and memory that runs out outside any task or in a replay.
Failing the job after so many fruitless rollbacks would let an operator's kills fail it. Counting only those with evidence
of memory would blame a job for a neighbour that is leaking. So it is only told: after three rollbacks with no new commit and no
saved checkpoint, the driver and `stencil why` say how often, where and why. That is read from the job's events, so it needs
no new state and survives a failover. Such a job, or one that waits for workers, never fails a checkpoint. An export therefore
used to wait for a fresh one for ever, just when it was the way out; now it takes the saved one.

## Leaving nothing behind

Nothing has an orderly shutdown, since the disorderly one has to be right anyway.

- A worker has a parent-death signal. End of input alone would leave a *stopped* worker behind.
- A driver shares its process group with a shell that kills the group when its pipe from the node closes.
- A temporary cluster belongs to a keeper process that waits on a pipe, so SIGKILL cleans up too.
- `down` finds processes by their command lines and checks their start times. Files of process ids
  would be wrong in just the cases that matter: a wiped folder, an old copy, an `up` killed halfway.
- Controllers' ports are drawn from below the range that outgoing connections use. A port from
  "bind to 0" could be taken by any client while its controller is down, and it could never come back.
- That was not enough: a test once failed because its new controller found its port in use. By reading, not
  by a trace: a reservation must let a listener share it, so it cannot keep off a controller of *another* cluster that comes back to the
  same number, and the tests run many clusters at once. Choosing again would have mended only a first start. Now each local
  cluster draws a loopback address of its own from 127/8, which also keeps it clear of programs on 127.0.0.1.

## Starting

Real, release build, busy 32-core host. `up` took 0.08 to 0.36 s for 4 machines (18 runs), and 1.2 to
1.5 s for 150 machines of 8 workers (3 runs). `down` took 0.3 and 0.7 s while it allowed dead processes
0.3 s to leave the process table. It now allows 3 s, because that host's init reaps only every
couple of seconds, and until then a script that checks the ids sees them as alive.
