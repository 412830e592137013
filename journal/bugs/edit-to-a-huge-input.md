# A rerun missed an edit that kept a huge file's size and time

**Found by** a review (by a model) of the documents.

**How it showed.** A rerun mixed two versions of a mapped file of 320 MiB.

**Cause.** Beyond 256 MiB it was known by its size and time.

**Fix.** The driver digests a mapped file whole, whatever its size, and again whenever its inode has changed.

**Cost.** One reading of the file in each driver.

**A failed attempt.** For xarray's data beyond 4 GiB, which may take days to read, the time of the inode's last change was added, since no edit can keep that. But nothing can put it back either, and a rename or a `chmod` moves it. `test_a_rerun_is_refused_for_one_other_number_among_many` then failed: with the right file back in place, the job was refused for good. The inode's number alone misses an edit in place. The files of tasks are renamed and restored by rollbacks, so the same holds for them.

**What remains.** Those two cases, and a replay that reads a mapped file which was so edited after its launch.

**Test.** `test_a_huge_mapped_file_is_known_by_its_contents` in `python/tests/test_edited_inputs.py`.
