# `submit --resume-from --key` was applied twice

Reports: log 18, driver 38.

**How it showed.** Repeated after its job had finished, the command made a second job, which had no driver and held the name.

**Cause.** It sent two requests, and only the second had the key.

**Fix.** One request carries the export and the driver. The driver is started once the record has been read.

**Cost.** The wire format changed.

**Test.** `test_a_resumed_submission_is_applied_once_although_a_newer_export_has_come`.
