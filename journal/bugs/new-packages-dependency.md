# A package that a kernel's package imports was not compared

Reports: package's dependency.

**How it showed.** In [the sixteenth audit](../audits.md#the-sixteenth-audit), a kernel called an installed package, which took a constant from another. One machine had an older release of that other, stayed in the job, and gave a wrong answer with exit code 0.

**Cause.** `facts` listed only the packages that the kernel's own code reaches.

**Fix.** `_shipping/dependencies.py` reads the source of the kernel's installed packages, and follows the functions, classes and imports that the kernel or they name, across packages.
It imports nothing, so a rerun finds the same packages whatever its driver has called. A package of over 200 files, or with compiled modules, counts with the distributions that it requires.
Of what SciPy, xarray and their like require, only others of that kind count. Packages that draw, print, test or install are left out, since compute nodes often lack them.

**Cost.** The driver parses that source once, which took up to 3.5 s for Jupyter's packages. Names do not show what is really called, so a machine can be left out for a package that changes nothing,
or for lacking one that is imported under `try`. A rerun is refused after an upgrade of such a package, as it is for one that the kernel names.
The fingerprints of these kernels have changed, so the resume of an earlier export says that they have other code, and goes on.

**What it made worse.** At first a node could not lack a package that was only set to `None` after a failed import, or imported in a class that named `Exception` anywhere.
Now an import in a function is optional only under a `try` that goes on, or under `suppress`. A dangling link among a package's files no longer fails the launch, and a signal handler's exception is no longer lost in the parsing.

## What no source shows

That left an import by a computed name, an undeclared need of a large or compiled package, and a package that is found as plain source, as after `pip install -e`.

**Fix.** Where the search meets one of those, the kernel carries a *probe* (`_capture/probes.py`): the driver's releases, and checksums of its plain source. A probe is no part of the fingerprint.
A host on which any of them differs notes who imports what (`_capture/imports.py`). After each task, and before it replies, it compares the packages that the kernel's have imported, directly or not. The machine is then left out as any unlike one is.
Import statements that the search has judged unused do not count, nor do well-known packages that draw, log, configure or carry data. Of what SciPy, xarray and their like import, only their kind and five accelerators such as `bottleneck` do.

**Cost.** An import is taken for a use, so a machine can be left out for a package that changes nothing. The task that shows it has run, so its files have been written, as before any rollback.
If every node differs from the driver, the job then fails and names the package, although its answer might have been right.
A probe has some 20 bytes for each installed distribution, and adds four words to each launch of its kernel.

**What it made worse.** At first the probe was part of the declared kernel, so a rerun with a `State` said that the kernel had other code after any `pip install`. It now travels beside it.
And another release of Zarr cost a machine if xarray only read a file with it.

**What remains** (*rest of package's dependency*).

- An optional package that only one of two machines has. Two designs were written and run. To leave such a machine out mended both cases, but failed a sound job whose package tried a helper that changes no bit, and that only the nodes had.
  To hide the package from the node's process mended `extra` and kept that job, but failed a sound job whose package tries an import in a function and then needs it, with a login node that lacks it. Nor can that give a node a package that it lacks.
  The three jobs make the same import under the same `try`. Only running the kernel both ways would tell them apart, and a task writes its fields in place.
- Plain source in a shared folder that is edited during the job. To compare it at each import was tried. That prevented the wrong answer, but every machine then differs from what the driver saw, and a sound job failed for a new comment. The driver's checksum cannot tell that from an edit that matters.

**Tests.** `test_so_is_one_with_another_package_behind_the_kernels_if_that_is_used` and the next seven in `python/tests/test_unlike_machines.py`.
What remains is `driver/unlike_machine_goes_unnoticed.py` with `extra`, `lacking` and `edited` among the known issues.
