# A preempted or requeued batch job goes on

## The problem

On Slurm 22.05, a grace period begins with a TERM to the steps, and none to the batch script. At 2c8e4fa that killed the cluster, and 60 s of grace exported nothing.
A requeue on which one of three nodes differed waited 60 s, exited with 1, and erased the first run's log.

## The options

| Question | Option | Verdict |
|---|---|---|
| Learning of the grace | Require `preempt_send_user_signal` | Users cannot set it. It works too, and is tested |
| | Poll `squeue` | Not built. It loads the site's controller for the whole run |
| | **The cluster's steps ignore TERM, and one more step waits for it** | Chosen |
| After the export | Exit | Slurm takes the job for complete, and does not requeue it |
| | **Wait for Slurm** | Chosen |
| After a requeue with no export in the grace | Always take the newest export | Not built. It discards the checkpoints since |
| | **Use the stores if most logs and the whole checkpoint remain, or else set them aside and take the export** | Chosen. The log says which |

The cost is that programs which kernels start ignore TERM as well.

## Checks

Each of the 22 tests has a Slurm of its own, with `PreemptType=preempt/partition_prio`, `PreemptMode=REQUEUE` and `GraceTime=60`, and ten run at once.
On 32 cores with a load average of 60 to 100, they took 221 s, with Slurm's installation. The two preemptions took 105 and 135 s.

One test failed in that run, and failed alike without Slurm. It kills a driver that has asked to finish while its last kernel still runs.
A driver now waits for the first launch of a kernel, so it was killed before it had asked, and the job rightly waited for another.
The test now lingers in the kernel's second launch. Its limits and expected exit codes are the same.

In a second full run that test passed, and `test_a_requeued_job_that_lacks_its_checkpoint_goes_on_from_its_export` failed.
Slurm 22.05.8's own `slurmd` died on the batch host, with "malloc(): unaligned tcache chunk detected", as two steps were launched there at once.
The script had set its stores aside by then, and ended with 141. We have not found the cause inside Slurm, so this can recur.
