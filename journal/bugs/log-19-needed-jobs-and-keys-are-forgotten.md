# A failed job was forgotten although its checkpoint was kept, and a replaced driver could take its job back

Reports: log 19, saved 31.

**How it showed.** Once 128 other jobs had ended, `export` said that there was no such job. After 65,536 further requests, a paused driver
that had been replaced woke and took the job from its successor.

**Cause.** The list of ended jobs was trimmed with no regard for the shelf. A driver reconnected by repeating its `Open`, which passed for a
new one once its key was forgotten.

**Fix.** A shelved job is never forgotten. A driver reconnects with `Request::Reconnect`, which shows its claim, is not logged, and can
neither make a job nor take one over.

**Cost.** One more kind of request in the protocol.

**Test.** `a_failed_job_can_be_exported_for_as_long_as_its_checkpoint_is_kept`; `a_replaced_driver_is_refused_after_its_key_is_forgotten`;
`a_driver_reconnects_with_its_claim_and_never_opens_its_job_again`.
