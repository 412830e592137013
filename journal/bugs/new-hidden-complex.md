# Complex arithmetic can count as exact (open)

Reports: hidden complex.

**How it showed.** In [the sixteenth audit](../audits.md#the-sixteenth-audit), kernels that multiplied by a captured complex number, or through a view as `"c16"`, gave other bits beside a machine with an imitated older processor, with exit code 0.

**Cause.** Only names, literals and captured arrays reveal complex numbers. [That was known](../unlike-machines.md), but was no known issue.

**Fix.** None was tried.

**Test.** `driver/unlike_machine_goes_unnoticed.py complex` among the known issues.
