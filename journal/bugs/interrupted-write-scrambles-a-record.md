# An interrupted or refused `write` spoilt the next record

**Found by** an independent tester (a model), on batch jobs and notebooks.

**How it showed.** After an interrupt in a notebook, or a time from another job, the next record held [1, 2, 1, 2] for [1, 2, 3, 4].

**Cause.** The first of a write's two launches had left its messages in the mailbox.

**Fix.** The time is checked first, and handlers of signals are held until both launches are counted. If anything else parts them, later writes are refused. A record with bytes left over fails. Blocking the signals in the main thread would not do, since any other thread may take them.

**Cost.** Two system calls for each Python handler, at each `write`.

**Test.** `test_a_signal_waits_for_the_end_of_a_write` in `python/tests/test_last_records.py`.
