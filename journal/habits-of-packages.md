# What real packages did to the comparison of packages

## The problem

[Packages are compared, sent, and compared again](packages.md), and [copies are exact](exact-copies.md).
To try to break both, 15 ordinary scripts compared kernels with plain Python. They used Pint, pyproj,
scikit-learn, SymPy, Astropy, Shapely, NetworkX, uncertainties, numexpr, mpmath, PyYAML, Pillow and
MetPy. Their habits, and those that reading the code suggested, are now in
`test_package_habits.py`, in miniature.

## Silent wrong answers

| Habit | The rule that failed | Now |
|---|---|---|
| A private dictionary has objects as keys, in the order of a set | Keys were paired by position, so every value seemed to belong to its process, and a change was not sent | Keys are paired by value |
| A cached function in a package with compiled code counts its calls | A host was sent the count and then repeated the call: 22 for 11 | The edits are made again after the calls |
| The script keeps such a function's result | The host had two results, and `is` was false | The cache takes the copy, if something else holds it too. Always taking it would cut off compiled code that points to the first |
| An object keeps its own hash, under plain `python` | The copy had the hash of another process's strings, and lookups missed | The copy computes it again. If it cannot, the launch is refused, and `stencil run` mends that |
| The script replaces such an object in a package | The host edited its own, which kept its old hash | An object whose class computes its hash is replaced, like a tuple |
| A quantity unpickles into another registry of units | Only attributes were compared | A class that a function has made travels too. Pint's cannot be pickled, so that is refused |
| An array is given to a package before `job.setup`, and changed after it (generated seed 1268) | A host's copy is a view of the bytes that were sent, and views were not refilled | They are |

## Needless refusals

- NetworkX replaces a function's code on its first call. Functions are now paired by their own names,
  and their code counts as private.
- numexpr reads `OMP_NUM_THREADS` as it is imported. The first fresh import now has the hosts' value.
- Astropy has a set of compiled functions, which each process orders by address. They now go by name.
  A task that parses a unit still changes a public lexer, and is told to declare that.
- A rerun whose list had gained an alias was refused without the list's name (generated seed 11240).

## What failed

An object's value was first taken to be all its attributes. SymPy's `-1` fills a table of assumptions
as it is used, so it seemed to be another number, and a sound script was refused. An object's own way
of pickling leaves such things out, so that now gives its value.

## Costs

These are single runs of a development build, at a load of 80 to 680 on 32 cores, so they are rough.

| With MetPy, under plain `python` | Before | After |
|---|---|---|
| Places that differ from a fresh import (pairing by value alone) | 667 | 92 |
| The guards of its packages, best of five (versions for dictionaries, bytes for small sets) | 2.6 ms | 1.1 ms |
| All the guards of a launch, which include those, best of five | 3.9 ms | 0.8 ms |
| The driver's CPU for a steady launch on the reference runner | 2.0 ms | 2.5 and 3.4 ms |

So the guards are quicker in a loop, but a launch showed no gain, and the aim of 1 ms is missed. A
likely cause is that 22,000 guards find their objects out of the processor's cache at each launch.

In a first launch with only NumPy, the index of packages took 60% of the driver's profile. It read the
source of Python's own `test` package, and no longer does. The driver's CPU for that launch went from
222, 248 and 281 ms to 164, 179 and 192, with other changes in between.

## Generated cases

These ran before the changes above, and were stopped for time.

| Test | Cases | Failures |
|---|---|---|
| A graph of the script's own, seeds 10000 to 14999 | 5,000 | None |
| The same across a killed driver | 89 of 125 scripts, of 8 cases each | Two scripts, from seeds 11240 and 13680 |
| A graph in a package across a killed driver | None of 125 scripts | |
| A graph in a package, seeds 1000 to 1479 (897 s of CPU) | 480 | One wrong answer, seed 1268 |

All three pass now. The message for 13680 was lost when the run was stopped, so its cause is unknown.
