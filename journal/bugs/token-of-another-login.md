# A restart from another login failed a submitted job

Found by an independent tester (a model), on the operator's tools.

**How it showed.** No node had the first value of a login's token, which the script never read.

**Cause.** A node demanded every secret that the first driver had inherited.

**Fix.** It demands those that the submitted files or command name, and passes on its own values of the rest.

**Cost.** A secret that only an installed package reads may have another value in a later driver. Kernels are still held to the first.

**Test.** `python/tests/test_other_logins.py`.
