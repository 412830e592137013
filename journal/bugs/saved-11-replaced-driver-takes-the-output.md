# A replaced driver took the output from its successor

Reports: saved 11.

**How it showed.** A driver was slow in its set-up, and was replaced. It then reached `job.output`, and its successor failed. A cancelled job's driver could do the same to a later job, or erase its output.

**Cause.** The last driver to open a store won, without asking the cluster.

**Fix.** The controller numbers a job's drivers, and the manifest refuses a lower number. `stencil recover` begins a new series of numbers. A driver also asks the leader before it takes a store over, and evicts only those that it saw before asking. Its moves and deletions now go through its own folder of drafts, as its writes did, so they fail once it is evicted.

**Cost.** One round trip for each output. `Opened` and the controllers' state have the number.

**Test.** `test_a_driver_that_has_lost_its_job_cannot_take_the_output`, in `python/tests/test_output_owners.py`.
