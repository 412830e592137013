# A driver that repeated an interrupted fetch could not be run again

**Who found it.** An independent tester (a model), on clients.

**How it showed.** The rerun was refused for diverging from the record.

**Cause.** Each try put a checksum and an answer in the record, and the rerun made only one.

**Fix.** The same fetch, with no launch since, takes up the interrupted one's checksum and answer.

**What remains.** A script that does something else after an interrupt, or that is interrupted once the answer has reached Python, has made other calls than its rerun will.

**Test.** `test_a_driver_that_repeated_an_interrupted_fetch_can_be_run_again` in `python/tests/test_resumed_topologies.py`.
