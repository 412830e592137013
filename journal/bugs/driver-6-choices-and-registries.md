# Some choices in an installed package did not reach the workers

Reports: rest of driver 6.

**How it showed.** Workers missed a preset that was chosen from a dictionary, a list or a class, an entry under a computed key or one that was removed, a hook that the package's own function had registered, and a private flag or whole number that it had set in another package. A new object in a variable also changed the old one, which a default argument still held.

**Cause.** A host knew a preset only by other variables of the same module, and otherwise copied the driver's object into the one that it had. Only stores under literal keys counted, and private whole numbers were all taken for handles.

**Fix.** A variable that the driver may bind travels with the paths at which the package keeps its object (`_shipping/homes.py`). A host binds its own object from there, or else a copy. A dictionary or a list whose items the driver's side changes, and no task does, is sent with its keys. An item that cannot be pickled is the host's own if it has one of that class, and otherwise its use fails the job and names `job.setup`. A private value is sent if a function that no task calls sets it from its arguments or to a constant.

**Cost.** A snapshot that has such a variable walks the modules that the kernel reads, five steps deep. What a package keeps only in a closure or in compiled code, or in a container that tasks fill too, is a registry under rule 4, which `--check` tests.

**Test.** `test_a_choice_travels_however_it_is_made` and the one that follows it in `python/tests/test_installed.py`.
