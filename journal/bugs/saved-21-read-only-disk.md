# A read-only disk failed a submitted job

Reports: saved 21.

**How it showed.** The driver's disk turned read-only. The driver was started there again, and the job failed although other machines were sound.

**Cause.** Only a lack of room or memory counted as the machine's fault.

**Fix.** So do a read-only, failing or stale file system, and a lack of files. The driver then goes to another machine.

**Test.** `a_shortage_or_a_failing_disk_does_not_fail_the_job` in `node/src/server/driver.rs`.
