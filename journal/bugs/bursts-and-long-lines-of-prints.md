# Bursts of prints and the ends of long lines were silently lost

**Found by** a model, among what was left by [the fix for lost prints](new-lost-prints.md).

**How it showed.** Twelve workers each printed 28 KB in one step, within their own limits, and a part never reached the driver. A Python kernel's line of 5,000 characters lost its end, in the worker's log too. Nothing said so.

**Cause.** The leader passed on 256 KB in each second of its clock, however quiet the seconds before had been. A host cut each line to the size that a pipe writes in one piece.

**Fix.** The leader keeps the same rate, but lets a burst run 4 MiB ahead of it. That is 128 workers at their limit at once. Beyond it, the driver is told that output was cut short, as it is by a worker.
A host wraps a long line, and labels each piece.

**What remains.** Lines that a leader has taken are lost if it dies before the driver has them. A record of `logging` is still shortened to 4 KB.

**Test.** `controller/src/tests/prints.rs`, and `python/tests/test_prints.py`.
