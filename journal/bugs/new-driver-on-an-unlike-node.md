# A submitted job fails if its driver moves to a node with another environment (open)

Reports: driver on an unlike node.

**How it showed.** In [the fifteenth audit](../audits.md#the-fifteenth-audit), a driver's machine was cut off, its successor was refused, and the job failed.

**Cause.** A kernel that may read any variable has the whole environment in its fingerprint, as in *rest of driver 33*.

It shows on 971bc8e too, and by reading c052d20 has the same rule.

**Fix.** None was tried. Leaving variables out of the fingerprint gave a wrong answer there.

**Test.** `log/submitted_job_needs_its_first_node.py` among the known issues.
