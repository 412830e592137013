# A failed job's fallback did not outrank its earlier exports

Reports: suspected in the review of [the fallback](new-unproved-checkpoints-for-input-files.md), and then reproduced.

**How it showed.** A job with a provisional checkpoint failed, and its fallback was exported. That export did not descend from the job's earlier ones, so a resume from their folder was refused as ambiguous.

**Cause.** The fallback's description, with its ancestors, was made when it became the fallback. A failure or a recovery begins a new run, and the run before was missing from them.

**Fix.** The ancestors are listed when the export begins. A run that went on beyond the fallback counts only up to there, so that the fallback never outranks an export of later work.

**Cost.** If the failed run did export later work, the user must name one of the two.

**Test.** `a_failed_jobs_fallback_outranks_the_exports_before_it_and_no_later_one`, in `controller/src/tests/exports.rs`.
