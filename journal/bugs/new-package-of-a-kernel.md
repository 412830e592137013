# A package that only a kernel imported was not compared

Reports: package of a kernel.

**How it showed.** Release 1.0 of a package ran on one machine beside the driver's 2.0, and changed the answer, with exit status 0.

**Cause.** The driver does not import such a package. It asked for a distribution with the module's name, and compared nothing if there was none, as with `sklearn` or a laboratory's own files.

**Fix.** `_contents` in `_capture/platform.py` also looks for the distributions that hold the module, and adds the digest of a small package's source, which it finds without an import.
The same source is enough if only one of the two machines has a distribution for it, unless that is the driver's and has the module's name, so that its release is compared, as before.

**Cost.** The driver and each host search the installed distributions once for such a package. A machine that lacks it is newly left out only if the kernel names `ImportError` or the like: otherwise the import fails, is never reached, or follows a change to `sys.path`.
The fingerprints of these kernels have changed, but for SciPy and its like, so the resume of an earlier export says that they have other code, and goes on.

**Tests.** `test_so_is_one_with_another_package_that_only_a_kernel_imports` and `test_the_same_source_need_not_be_installed_in_the_same_way` in `python/tests/test_unlike_machines.py`.
