# A package that a kernel's package imports is not compared (open)

Reports: package's dependency.

**How it showed.** In [the sixteenth audit](../audits.md#the-sixteenth-audit), a kernel called an installed package, which took a constant from another. One machine had an older release of that other, stayed in the job, and gave a wrong answer with exit code 0.

**Cause.** `facts` lists only the packages that the kernel's own code reaches.

**Fix.** None was tried.

**Test.** `driver/unlike_machine_goes_unnoticed.py dependency` among the known issues.
