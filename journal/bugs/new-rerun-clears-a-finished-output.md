# A script that was run again after its job deleted that job's output

Reports: none; found in the review of killed script.

**How it showed.** A submitted script began with `shutil.rmtree(out)`, and was killed after its `with` block. It was run again, and the finished output was gone. With declared state, a log that it opened with `"w"` was emptied, and it exited with 0.

**Cause.** [The rerun](log-10-script-killed-after-its-job.md) repeats the script's start, but no kernel and no skipped step.

**Fix.** The node tells such a script that its job has finished. Until it has come to the job's end again, an audit hook refuses to remove, rename or replace a file that this run has not made, and to start a program. A whole command, which no hook can watch, is not run again.
A run's processes also share a random word now, not a process id, so that an earlier run's mark of the job's end cannot pass for this one's.

**Cost.** Those scripts fail as they did before, with their files whole (*rest of killed script*). To skip the removal would hide it from a script that then makes the folder anew. The hook does not hear compiled code or a spawned process (*deleted output*). The wire has one more field.

**Tried, and undone** (*rest of killed script*). The node gave the rerun its job's identity. The script's own `shutil.rmtree` was then skipped, once, for a store that this job had made and that held only its arrays. The case `killed_script_that_clears_its_output` held.
But a script that adds 273 to its output in place after the block, and is then killed, exited with 0 and left 546. It is safe to run twice only because it clears the output, and today it fails by name.

**Tried, and undone, with a digest.** The driver noted a digest of the store as its job ended, and a rerun skipped the removal only if that still held. The case held, and the script that adds 273 failed by name, with its output whole.
But the rerun still sees the folder. One that then asks `os.path.exists("out")` wrote 0 where Python writes 273, and exited with 0.

**Tried, and undone, by moving it aside.** With the same digest, the store was renamed, and put back as the script named its output. That script was then right too.
But if the reruns were killed in between, the job ended with its finished output missing from its path, under a name that the user had never given. Today it stays where it is.

**Tried, and undone, for a fetch that no disk takes.** Its answer is then only in the driver and the workers, so the job was kept alive until its script exited. The trial did so for every submitted script. The case `killed_script_whose_fetch_was_not_stored` held.
But the rerun of a live job is not guarded, and one that begins with `shutil.rmtree("out")` deleted the whole output, and then failed. To do so only when the disks are full would make that rarer, and no less a loss.
To guard that rerun too was not tried. It needs a new state in the log, for a job that has ended but keeps its workers, which the script's next job would then lack.

**Test.** `test_a_script_that_is_run_again_after_its_job_*`. A whole command [has since been given a guard](../scripts-to-their-end.md), and is run again too.
