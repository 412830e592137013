# A checkpoint was saved while its record had one copy

Reports: saved 8.

**How it showed.** A job fetched 320 MiB on one machine, and three more joined. A checkpoint was at once called saved on three machines. That one
machine was then lost with the driver, and no driver could continue.

**Cause.** The evidence for an acknowledgement covered only packs. One copy of each page was enough.

**Fix.** The evidence covers every stored page that a driver would need with the checkpoint. Three machines must have reported each, and its holders
must answer the confirmation. Only pages that the log knows to be lost are left out, and the checkpoint is then not reported as saved.

**Cost.** After a machine is lost, no checkpoint is saved until its pages have been copied, as with inherited packs. A job with a cap waits meanwhile.

**Test.** `no_checkpoint_is_saved_while_a_page_has_too_few_copies` and `a_machine_that_holds_only_pages_must_answer_too`, in `controller/src/tests/confirmation.rs`.
