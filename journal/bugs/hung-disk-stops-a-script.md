# A hung disk stopped a submitted script that printed

**Found by** an independent tester (a model), who froze one data disk of five.

**How it showed.** The script stopped after about 64 KiB of prints, and `stencil why` said only that the job waited for its driver.

**Cause.** The node read a child's pipe only between its writes to the log file.

**Fix.** A task of its own writes the file, for workers too. Up to 4 MiB wait for it. Beyond that a slow disk still slows the child, but if it takes nothing for 5 s, output is left out of the file, which then says how much.

**Cost.** That memory, and that gap. A script that itself writes to the hung disk still waits for it.

**Test.** `output_beyond_the_bound_is_dropped_*` in `node/src/server/spool.rs`, and `python/tests/test_hung_disks.py`.
