# A wait for input files could replace a saved checkpoint with a weaker one

Reports: found in the review of the fix for driver 2.

**How it showed.** After one slow checkpoint, the next ones that a driver waited for were neither read again nor confirmed, nor reported. A job that had lost its third machine for 6 s took one on the one or two that were left.
Either way the saved checkpoint was deleted, so a bad copy or a lost disk could then destroy work that had been called saved.
And while one of three disks hung or was full, the wait did not end, and `stencil why` blamed the driver.

**Cause.** Both were shortcuts in [the first fix](driver-2-input-files-read-again.md), to keep such waits short.

**Fix.** Only a checkpoint with the whole proof lets the saved one go. If the third machine is away, full or late, the job goes on with provisional ones, and keeps the saved one as a *fallback*, with its packs and pages.
No rollback uses that, since the files have changed. But it is still shown and repaired, and it is what an export holds if the provisional one is out of reach.
`stencil why` names the wait. A wait now covers only the launches that can read files, so one `read` at the start does not make a later wait save.

**Cost.** Each such wait reads all that the checkpoint inherits again. With no third disk, the others hold one more checkpoint, and each wait takes 1.5 s more if that disk is full, or 6 s if it hangs. The log has new fields.

**Test.** `crates/controller/src/tests/input_files.rs`, and `test_a_job_that_has_lost_its_third_machine_goes_on_and_keeps_its_saved_checkpoint` in `python/tests/test_input_files.py`.
