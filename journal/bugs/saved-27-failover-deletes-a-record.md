# A failover deleted a record that a driver was reading

Reports: saved 27.

**How it showed.** A job finished while its new driver was catching up, and the leader died. The next leader deleted the record's pages, and
the script never got its results.

**Cause.** Each leader kept those pages only for the drivers that were connected to it at that moment.

**Fix.** Such a job is [held](log-10-forgotten-job-loses-its-script.md), and its pages are kept until its release is in the log. Until then
its driver waits for machines that are away, as that of a live job does.

**Cost.** Those pages stay for a grace period longer. After a failover, the packs of ended jobs are deleted a failure timeout later.

**Test.** `the_record_of_a_finished_job_is_kept_until_its_reader_has_been_gone_for_its_grace`.
