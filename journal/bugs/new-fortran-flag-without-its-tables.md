# A Fortran flag travelled without its private tables

Reports: new.

**How it showed.** After the fix of *compiled 4*, any computed `setattr` in the user's code made a first-use flag travel that the driver's own call had raised. Hosts then read empty tables. In a notebook, what a cell under `%%time` had set stayed behind.

**Cause.** Every variable that differed counted as set by the script. IPython turns such a cell into a string.

**Fix.** `_shipping/fortran_tables.py` reads the module's private and saved variables through its symbol table. If a call other than a set-up call has filled any, an integer or logical variable that looks like a flag travels only if the user's code assigns it by name. The strings of IPython's commands are read as code.

**Cost.** A digest of those variables at each set-up call, and at each snapshot in which such a variable differs. A stripped module, and tables that do not start at zero, are not seen.

**Test.** `test_a_variable_travels_wherever_it_was_set` in `python/tests/test_f2py.py`.
