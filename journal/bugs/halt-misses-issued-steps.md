# The halt at a time limit did not hold steps that were issued

Found by an independent tester (a model), on the operator's tools.

**How it showed.** A kernel first wrote a file after a spin-up, while the driver was far ahead; or the warning came in a long first step. The export could not be resumed, and the stores were deleted.

**Cause.** [The halt](job-runs-past-its-last-export.md) stopped only the driver. The workers ran on beyond the export's cut.

**Fix.** The batch script asks for a *last* export. It is cut after all that the workers have been granted, and the sequencer then grants no more, until a new driver comes or the export fails. That is in the log, so it outlasts a failover.

**Cost.** The stored format is now 6. Earlier ones open unchanged.

**What remains.** An export that gives up waiting for a step's end, after 30 s, holds its job only once it is written.

**Test.** `python/tests/test_last_exports.py`.
