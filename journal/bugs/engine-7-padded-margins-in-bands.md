# A fused task did not find NaN in `padded` margins

Reports: engine 7.

**How it showed.** A kernel that took `fmax` with the margin at a wall found an earlier halo's zeros, but only when it was fused, so its answer depended on timing.

**Cause.** The margins of a band are other bands' cells, so they were not made blank.

**Fix.** A band's margins are set aside, made blank, and put back after it, as land is. A first fix fused no launch with a padded field, which left the simulator's scenario of layouts with nothing to fuse.

**Cost.** Each band copies the margins of its padded fields twice.

**Test.** `test_padded_margins_are_blank_after_a_launch_that_filled_them` in `python/tests/test_fusion.py`.
