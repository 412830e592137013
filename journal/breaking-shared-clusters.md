# Breaking shared clusters

An independent tester (a model) tried [sharing](sharing.md), [the tree of grants](grants-down-a-tree.md), ghost zones and
[ordinary hosts](ordinary-hosts.md), and had written none of them. No run gave a wrong answer, and only killed workers cost any step.
All ran as real processes with sleeping tasks, mostly from development builds, on one host of 32 cores with a load of 150 to 570. So the times are rough.

## What was found

| Bug | Why | Now |
|---|---|---|
| `update --workers all` and `--priority 0` were accepted and then lost, if a submitted driver had yet to open its job | Those values also meant "not given", so the script's own replaced them | The log notes what a user has updated, and no driver replaces that |
| With `ulimit -s` above the machine's memory, no worker started, and the error blamed `ulimit -u` | A thread's stack is mapped whole, while a program's own grows on demand | The stack is at most half of memory |
| `submit --priority 0` gives way to the script's priority | As in the first | A [known issue](../docs/known-issues.md#commands-and-costs) |

Refusing an update until the driver has opened its job would have stored nothing. But a user cannot tell when a slow import ends, and a retried job is opened again.

## What held

| Trial | Result |
|---|---|
| Eight members beside a default job on 12 machines. The leader and a machine were killed 0.15 s after the members' commands (release build) | All had committed a step after 5.6 s, and nine digests were right. The long job had no checkpoint yet, so it began again on the one worker that it had kept |
| Two jobs on six machines, with saves every 2 s, and 55 s of random requests and faults, three times. These were sizes, priorities, a suspension that raced a release, a killed worker or a killed leader, and SIGTERM to two nodes | Six right digests |
| An MPI job of eight ranks was suspended twice, shrank for another, was resized twice, and had notice on two of six machines | Its output was the reference's |
| Suspending before the driver opens, twice in a row, and with a driver that fetches at each step and is killed or frozen | Right sums |
| Exporting a suspended job, and restarting its whole cluster | It stayed suspended, and went on when released |
| Suspending with no controller, or with two machines. Releasing a job that runs or has ended | Refused, with the reason |
| 260 workers on six machines and 900 steps, with saves every 8 s, two killed workers, a killed leader and a suspension | Right digest. The leader handled 56 messages a step over one stretch of 96 steps, which suggests that the tree was in use |
| Ghost zones of four launches on a masked, periodic grid, on 2 to 12 workers: seven changes of size, two rollbacks, a killed leader and a suspension | Right digest |

In the run of 260, the balancer twice took all work from one stand-in machine as sick, although all shared one host. The load on that host may have been to blame.

Reading the tree's code showed no flaw. Three tests were changed for sharing, in `suspension.rs`, `lifecycle.rs` and `test_ownership.py`. Each now asks for the number
of workers that it used to get by default, and keeps all its assertions. The last also gained a case.

Kernels from `stencil.build`, lost links in the tree, and separate machines were not tried. Of the mends for ordinary hosts, only the stack's was run; the others were read.
