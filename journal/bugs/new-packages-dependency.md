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

**What remains.** An import by a computed name, a package that is found as plain source, as after `pip install -e`, an undeclared or optional need of a large package, and an optional package that only a node has (*rest of package's dependency*).
To compare every installed distribution would mend most of that. It was not tried, since it would leave out machines for any package at all.

**Tests.** `test_so_is_one_with_another_package_behind_the_kernels_if_that_is_used` and the next three in `python/tests/test_unlike_machines.py`.
What remains is `driver/unlike_machine_goes_unnoticed.py dependency` among the known issues.
