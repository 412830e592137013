# A package's flag reached hosts without what it stands for

Reports: found in the review of driver 6.

**How it showed.** A package made a handle on first use, and then set `ready = True`. If the driver had used it, hosts got the flag but no handle, and failed or took another branch. A timer that tasks add to failed the job, and the time of a package's import made reruns differ. The fix of driver 6 had spread all this to packages that a kernel reaches through another.

**Cause.** Plain data was sent whatever else the same function assigned, and every public float counted as the kernel's data.

**Fix.** Such a flag stays behind, so each host makes its own handle. A variable that the script sets through another function is no such flag, even if it is 1. If the driver chose the arguments of that function, the handle is sent, or its use is refused. A far variable counts as the kernel's only if the driver may assign it and tasks do not. Private numbers and tables of options that the driver's calls set are now sent too.

**Test.** `test_a_package_behind_another_gets_its_settings_and_keeps_its_own_business` and the two that follow it in `python/tests/test_installed.py`.
