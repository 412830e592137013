# On a full disk, a driver's change went unmarked

**Who found it.** An independent tester (a model), on clocks and disks.

**How it showed.** A script updated a file in place on a full disk. Its rerun did so again, and gave 2001 for 2000.

**Cause.** A mark that could not be saved caused only a warning.

**Fix.** The call fails with `ENOSPC`, and says why. A change from before the job opened has been made already, so that still only warns.

**Cost.** A script on a full disk may fail where it went on before.

**Test.** The tester's script can no longer set up, since its first run is now denied the update. The same trigger is in `test_a_change_is_denied_if_its_mark_finds_no_room` in `python/root_tests/test_power_cuts_of_tasks.py`.
