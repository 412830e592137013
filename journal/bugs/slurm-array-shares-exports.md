# A member of a job array went on from another's export

**Found by** an independent tester (a model), on Slurm and unattended runs.

**How it showed.** Member 2 had never run. It loaded member 1's fields, and exited with 0.

**Cause.** The folder of exports was named after Slurm's job name, which all members share, as do all lines without `--job-name`.

**Fix.** Each member has its own job name and subfolder. The commands that have exported are noted, and a line with no name and no `STENCIL_RESTART` is refused another's export.

**What it first made worse.** An independent tester (a model) found that a mistyped line, which exported nothing, had the corrected one refused. A folder with no export now loses those notes.

That tester also found that the last member's clean-up signalled the whole array, whose id it shares. It now names itself in full.

**Test.** `test_the_last_member_of_an_array_leaves_the_others_running` and `test_no_run_goes_on_from_the_export_of_another` in `deploy/slurm/test.sh`.
