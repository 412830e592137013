# An output under another path was erased

Reports: saved 1.

**How it showed.** A job with declared state was resumed into a copy of its output, or through a link. It counted records from 0, deleted the earlier ones, and exited with 0.

**Cause.** Restart points kept an output's counts under its path, and missing counts meant a new store.

**Fix.** Each store has a manifest with its own id, which keys the counts. An exported output with no counts is refused, and so is a second name for a store that the job has open. A driver that is run again and misses its store leaves the job unharmed.

**Cost.** The root attributes `stencil_job`, `stencil_writer` and `stencil_records` give way to `stencil_manifest`, which earlier releases cannot carry on from. Their stores still load, and are given one.

**Test.** `test_a_job_carries_on_in_an_output_that_was_copied_moved_or_linked`, `test_a_job_cannot_write_to_a_store_twice_under_two_names` and `test_outputs_and_means_from_before_manifests_carry_on`, in `python/tests/test_output_owners.py`.
