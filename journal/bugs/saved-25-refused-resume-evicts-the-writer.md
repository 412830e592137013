# A resume that was refused took the output from the job that still ran

Reports: rest of saved 25.

**How it showed.** A job was exported and went on. A resume with a field of another type was refused, and the first job failed at its next record.

**Cause.** `job.output` took the store over at once, and an export is compared with the script only where it is loaded.

**Fix.** The exported job's store is only read until the export is loaded and the state restored. A driver that dies between the two steps may be run again.
It is taken sooner only where it must be written: for a `flush` of records that are not shown yet.
The export's record may end within the very launch that names a tenure. The next in the count could be another driver's, so that launch names one that is derived from the job's identity. It stays in the driver's open block until the store has been taken over, and the manifest lists that tenure.

**Test.** `test_a_resume_that_is_refused_leaves_the_output_to_the_exported_job`, `test_a_refused_resume_from_a_part_of_an_iteration_leaves_the_output_alone` and `test_a_driver_that_dies_before_it_takes_its_output_over_can_be_run_again`.
