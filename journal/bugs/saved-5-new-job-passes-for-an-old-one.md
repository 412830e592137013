# A new job passed for an old one, and kept its records

Reports: saved 5.

**How it showed.** A cluster lost its data folders, so job ids began again. A new job with `overwrite=True` finished with eight records of an earlier one.

**Cause.** A store knew its job by the cluster's id and the job's.

**Fix.** It knows it by the job's random incarnation.

**Test.** `test_a_new_job_with_an_earlier_ones_id_does_not_pass_for_it`, in `python/tests/test_output_owners.py`.
