# A script that started a manager first ignored `--resume-from`

Reports: none; found in the review of driver 1.

**How it showed.** A script started a `multiprocessing.Manager`, and then the process that opened its job. That job began from the start, and the script exited with 0.

**Cause.** Only a script's first child may take the given name, and the manager was the first.

**Fix.** Managers that are forked do not count. After any other child that opens no job, `stencil run` fails at the script's end, since the resumed job was never opened, and says where to open it.
Letting any child take the name would give the export to whichever came first.

**Test.** `test_an_export_is_not_ignored_for_a_process_that_opens_no_job`.
