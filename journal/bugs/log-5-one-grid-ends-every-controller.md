# One oversized grid ended every controller, and again at each restart

Reports: log 5, safety 10.

**How it showed.** A script gave its counts of cells as `tiles`, which made 8 million partitions. Each controller ran out of memory as it
applied that, and again whenever it replayed its log. The job could not be cancelled, and other jobs stood still.

**Cause.** Only the size of a statement bounded what it built. Other statements build far more than their size too. A grid of six axes gives
each tile 728 links. Each new grid or subset gives every partition all its routes again, and the sequencer made a thousand such patches at
once. A history takes 10,001 values, and a loop is never cut.

**Fix.** `model/src/limits.rs` bounds partitions, tiles, links, members of subsets, and a block's ops, values and depth. The client checks
at the call, so nothing is logged, and the controllers check again before they build anything. The sequencer waits while patches with four
million links are not committed. We measured about 500 bytes for each partition and 40 for each link, so a job at both limits takes a little
over 1 GB.

**Cost.** Jobs of over 1,048,576 partitions are refused, even where controllers have the memory. The state holds one more count.

**Test.** `sizes`, in `model/tests/rejections.rs`; `changes_that_patch_every_partition_wait_for_the_workers`;
`test_a_grid_that_would_exhaust_the_controllers_is_refused_and_changes_nothing`;
`test_a_loop_that_would_exhaust_the_controllers_is_refused`.
