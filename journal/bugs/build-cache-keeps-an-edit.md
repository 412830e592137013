# The build cache kept an edit that had been undone

**Found by** an independent tester (a model), on clients and users' files.

**How it showed.** An included file was edited during a build, and later put back. Every later run had the edited constant.

**Cause.** The digest was taken first, and whatever was then compiled was stored under it. The three instruction levels could also read different versions.

**Fix.** A build notes each file's inode, size and time of change before reading it. Nothing is cached once one of those differs, and the whole build begins again, up to three times. A second digest would have missed an edit that was undone during the build.

**Test.** `test_an_edit_during_a_build_is_not_kept` in `python/tests/test_build_cache.py`.
