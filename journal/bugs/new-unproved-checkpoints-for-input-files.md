# A wait for input files could replace a saved checkpoint with a weaker one

Reports: found in the review of the fix for driver 2.

**How it showed.** After one slow checkpoint, the next ones that a driver waited for were neither read again nor confirmed, nor reported. A job that had lost its third machine for 6 s took one on the one or two that were left.
Either way the saved checkpoint was deleted, so a bad copy or a lost disk could then destroy work that had been called saved.

**Cause.** Both were shortcuts in [the first fix](driver-2-input-files-read-again.md), to keep such waits short.

**Fix.** They are gone. Only a checkpoint with the whole proof replaces a saved one. The driver and `stencil why` say what such a wait lacks. A wait now covers only the launches that can read files, so one `read` at the start does not make a later wait save.

**Cost.** Each such wait reads all that the checkpoint inherits again. A job that has saved, and then has fewer than three machines, stops at such a wait until it has three again.

**Test.** `crates/controller/src/tests/input_files.rs`, and `test_a_job_that_has_lost_its_third_machine_keeps_its_saved_checkpoint` in `python/tests/test_input_files.py`.
