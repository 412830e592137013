# Comparing a replay with what has left the job

**The problem.** Only reduced values were compared after a rollback. A kernel with unseeded noise and no reduction could
take back a field that the driver had fetched, or that an output had published. A forcing file that was replaced after it was
read changed the past in the same way.

**Options.** Neither of the first two was built.

- *The leader hashes each fetch, and orders it again in a replay.* It needs a new record, new orders and new reports, and
  does nothing for outputs or inputs, which never pass the leader.
- *Workers hash every field at every block.* This would catch everything, at the cost of another pass over memory in each step.
- *A checksum is an ordinary launch with a sum.* **Chosen.** Each partition contributes a 36-bit hash. The sum is exact, so it
  does not depend on placement, and the controllers already record every value and compare it in every
  replay. They only had to learn to name the kernel that last wrote the field. A job pays nothing between fetches.

An output's tile can reach the disk before its checksum is committed. So each tile's note on disk holds a checksum for each
record too, and a replay that finds a record written compares it instead of trusting it. A saved checkpoint needs no comparison,
since a replay starts there.

**Input files.** A size and a modification time would be cheap, but a script that writes its own forcing would then differ each time
its driver is run again, and so would a job that is resumed beside a copy of its files. The kernel that reads a tile contributes its
checksum instead. That leaves the time between `read` and the workers getting there, in which the script may replace the file.
So `read` now waits, which makes that script right rather than refused. The driver then reads the array itself, if it has at most four
million items, in case machines have different files under one path.

The wait has a price. A loop that does nothing but read a 0.8 MB file into 24 tiles took 1.4-1.7 ms a read, and now takes 7-11 ms,
since the driver no longer runs ahead. A read followed by a fetch went from 14-17 ms to 21-27 ms (real, three runs each, on 6 workers, with `bench/python/native_checks.py` of af31dcc).
A model that reads forcing every hundred steps will not notice; one that reads at every short step will.

**What remains.**

- Drivers written in Rust get no checksums unless they launch the kernel themselves.
- Files that a kernel opens by itself are not fingerprinted.
