# A fused task did not find NaN in `padded` margins

Reports: engine 7.

**How it showed.** A kernel that took `fmax` with the margin at a wall found an earlier halo's zeros, but only when it was fused, so its answer depended on timing.

**Cause.** The margins of a band are other bands' cells, so they were not made blank. Only launches that wrote a padded field were kept from fusing.

**Fix.** No launch with a padded field is fused, and every task's margins are made blank.

**Cost.** Launches that read a padded field no longer share the cache with their neighbours in the step.

**Test.** `test_padded_margins_are_blank_after_a_launch_that_filled_them` in `python/tests/test_fusion.py`.
