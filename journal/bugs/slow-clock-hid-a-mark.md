# A slow clock made a rerun ignore a mark

**Who found it.** An independent tester (a model), on clocks and disks.

**How it showed.** Under plain `python`, with a clock 10 s behind that of its files, a rerun repeated an update and gave 2001 for 2000.

**Cause.** A file that was stamped after the process began counted as made anew by it. Those two times came from different clocks.

**Fix.** For a file with a mark, the driver touches that mark, and so measures the difference between the clocks.

**Cost.** One change of attributes for each marked file that such a rerun uses.

**What remains.** Files with no mark are still compared by both clocks. No wrong answer has been shown from that.

**Test.** `python/tests/test_skewed_clock_of_a_rerun.py`.
