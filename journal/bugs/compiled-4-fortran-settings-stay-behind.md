# Fortran variables that a helper module set stayed behind

Reports: compiled 4.

**How it showed.** After `from options import configure; configure(9.0)`, workers used the default of an f2py module's variable. So they did if a module set it at its top level, or with `setattr` from a table of settings.

**Cause.** Only variables were sent that the running code, or a function of a module that it binds, names.

**Fix.** `_shipping/fortran_settings.py` reads the source of all the user's modules and of a notebook's cells. It sends each further variable that those name, or any if they compute names, from when it differs from what a fresh import and the set-up calls leave. To send all that differs would break a module that raises a public flag as it fills private tables on first use.

**Cost.** A short-lived Python process reads the fresh values, once for each Fortran module that needs it. Hosts are replaced when such a variable first differs. A script that computes names has all the module's variables compared at each launch.

**Still open.** Once the driver's own call has filled private variables, a switch that is set by a computed name [cannot be told from a flag](new-fortran-flag-without-its-tables.md), since f2py offers no way to watch its assignments. To wrap the built-in `setattr` was tried. The switch then travelled, but whatever held the original, such as a `functools.partial`, could no longer be pickled, so a sound kernel was refused.

To replace the C slot of f2py's type, and count each variable that passes through it as assigned by name, was tried in a prototype. The switch then travelled. But a script that saved all variables after its trial call, and later put them back, sent the flag without its tables, and got 0 where it now rightly gets 100. A write through `getattr(module, name)[...]` still stayed behind. To count only the assignments before the tables are filled has not been tried: it would leave the later ones open, and still write into the interpreter's types for every user of f2py.

**Test.** `test_a_variable_travels_wherever_it_was_set` in `python/tests/test_f2py.py`.
