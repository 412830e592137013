# A variable meant an equal array in the next driver

Reports: shifting name.

**How it showed.** A loop put a view of `Tables.heat` in its `State`. The variable `first` named that array too, and in the next driver, by the order of a set, it named the equal `Tables.salt`. The view was tied to that one, and a later write to it gave 7 in place of 1.

**Cause.** [A path is not sure](new-exchanged-arrays.md) if its object has several names and a look-alike. A class, a module, a default argument, a closure or a cache was not counted as a name, and nor were the look-alikes that only those held.

**Fix.** Those count now, as do partial functions, bound methods, sets and arrays of objects. The loop warns and makes no point if the object has an equal, and it or a holder on its path is held in such a way and has a look-alike.
A closure over a variable of a running function is that same name, and does not count.

**What remains.** The first driver may reach no equal at all, as when a cache makes the other array on demand (*rest of shifting name*).
Dropping the condition that there is an equal was tried. It mended that case, but took the points from a loop with `table = load("forcing.npy")` under `functools.cache` and `state.row = table[month]`. The first driver sees the same in both.
A new driver could compare the keys under which its cache holds the array, and refuse. That was not tried, for lack of time.

**Cost.** A loop that keeps one of two equal arrays, such as a pair of zeros, loses its points if a default argument or the like holds it too. It warns, and a new driver repeats its steps.
Of 35 sound loops that had points and were written to probe this, eight lost them. Besides defaults, partial functions and closures, the holder may be a bound method, as with `step = a.step` and two models that each have zeros.
An empty dict nearly always has an equal, and an object of over 10,000 parts counts as equal to any other of its class.
A point whose state holds one of the script's objects walks through the script's data twice more. No format has changed, and earlier points are trusted as before.

At first each of the script's modules caused one more walk, which made a loop with 40 of them five times as slow. The names are now listed once.

**Tests.** `test_nor_is_one_that_code_holds` and the two that follow it in `python/tests/test_restart.py`.
