# An attempt to break states, settings and earlier exports

A model that had written none of this code compared small scripts with plain Python.

## A state across two drivers

Of 77 new forms, 25 were silently wrong. Paths and reference counts held. What failed was the assumption that pickle restores what has no tie.

| Cause | Forms | Now |
|---|---|---|
| pandas shares memory only until a write, and a point made that lasting | 4 | Such data is saved as a copy |
| A record of a structured array is a view | 4 | It is saved as one |
| `is` on the script's tuples, strings, types and `np.nan` | 5 | Saved by value with a path. A new driver takes its own equal object |
| A part of an object: its dictionary, bit generator or factory | 4 | It is restored with its owner |
| Pickle, or refilling, calls the user's methods or drops attributes | 4 | The base class's methods are used, as for kernels |
| The order of an object's attributes | 1 | Left: it is reflection |
| A dictionary's iterator, a NaN made in the loop, a declared array's write flag | 3 | Left: *inexact state* |

An object that is hashed by an attribute, and is in a set that it holds, cannot be unpickled at all. That is loud, but only in the next driver.

Loading each point again and comparing tables would find all of these. It was not built, since it runs the user's `__setstate__` and `__del__` in the
live driver, and would withhold points from a class that drops a cache on purpose. Tying constants as other objects are tied would refuse an edit
of any parameter that the state had once been given.

These are milliseconds of the driver thread's time, in two runs each, on a host with a load of several times its 32 cores. Points are spaced to take 2% of the time.

| State | Loop's start, before | After | Point, before | After |
|---|---|---|---|---|
| One number | 6, 8 | 7, 11 | 2.0, 2.0 | 2.9, 2.8 |
| 50,000 floats | 328, 428 | 361, 511 | 44, 70 | 65, 121 |
| 5,000 objects | 759, 1,271 | 1,409, 1,365 | 91, 164 | 213, 291 |
| Beside 200,000 floats | 1,032, 1,422 | 1,838, 1,755 | 414, 417 | 438, 401 |

## The replaced tests

The 18 tests of ties that `test_restart.py` lost were run against the new code, in 102 cases. Most failures were refusals that the design asks for,
or expected a warning. Four cases gave a wrong answer, and no new test had them. In three, the set-up took positions from a list of names that the
loop never reads, so its order was not compared. In the fourth, two members of a set changed places. Both are now refused, and tested.

## Settings and variables

| Found | Now |
|---|---|
| A filter for SciPy's or the user's class of warnings was dropped, so `except IntegrationWarning` never ran | Every filter travels, and matches classes by name |
| `sys.argv[0]` lost its folder, so a kernel read another file | It is sent whole |
| A script that changed `sys.argv` was refused, and the remedy did not work | Only the arguments at the import of Stencil are compared |
| The script's `LD_LIBRARY_PATH`, and the parameters `WINDOW` and `COLUMNS`, counted as each machine's own | They travel |
| Dask's chunk size stayed behind | Its options for arrays travel |
| A host made a package's logger before the package could, with the wrong class | It waits for the import |
| `SSHPASS`, or a value with `token=...`, was logged | They are concealed |
| A point held a plain SHA-256 of a variable that had a secret | Secrets are left out of the digests of strings |

`os.putenv`, `TZ` without `tzset`, `tempfile.tempdir`, `decimal.DefaultContext` and a logger's `disabled` also stayed behind, as under 2c8e4fa. They lie
in compiled code or in the standard library's own objects. The comparison of machines was only read, and no new case was run against it.

## Earlier exports

Commit 2c8e4fa exported 73 forms of state, and the new code resumed each. It gave plain Python's answer for 57. For the other 16 the export lacks
the facts, and 2c8e4fa itself gives the same wrong answer, or also fails. None was refused.

## The order of settings and variables

A host took a kernel's settings before it undid the last kernel's changes to the variables of listed libraries. Tables of options never travel as
variables, so 240 launches that switched the options of xarray, pandas, Dask and `warnings` were right. But a setter that the script had replaced for one
kernel swallowed the next kernel's setting, silently. The variables are now undone first.
