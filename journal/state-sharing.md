# What a `State` may share with its script

## The problem

A restart point pickles the state. If the state holds one of the script's objects, or a view of its
array, a new driver gets a copy, and a later write to one misses the other. Commit 2c8e4fa looked for
the new driver's object by one name, or else by its class and contents. Seven known issues showed
those guesses giving a wrong answer, refusing a sound rerun, or making no restart points.

## The options

| Option | Result |
|---|---|
| More rules for names and contents | Each earlier fix had left a variant of its bug |
| Copy on assignment | It changes the answers of working scripts, and misses `state.model.x = ...` |
| Refuse all sharing, found by reference counts | An earlier prototype refused 24 of 25 forms from the known issues. It would also refuse five of six sound ones, among them the guide's view of a table |
| Tie by every path in a table of the script's objects | An earlier prototype kept six of 12 forms, and refused six. It cannot see a holder in an installed package or in compiled code |
| The table, then reference counts | Chosen. The table keeps sound scripts working, and the counts find the holders that it cannot see |

A point holds every path to a shared object, and a digest. Sharing with no path is refused. A holder
that only the counts show withholds the point, with a warning, since the steps can still be repeated.

## What failed

`python/tests/test_generated_states.py` changes random graphs through aliases, kills the driver, and
compares the next one with plain Python. It found four faults that the hand-written cases had missed.

- Six of its first 50 seeds were wrong, by two faults. A bound method, and the base of a declared
  view, came back as new objects. Both are now tied.
- Paths were saved for undeclared objects only. After an edit from `State(sums=[data])` to a copy,
  the saved contents went to the copy, and `data` silently kept its first value (seed 89). Points now
  hold the paths to declared objects too.
- A first point that holds no state could not be read (seed 667). That showed only when the point
  reached the log before its refused driver left, so `test_sharing.py` has a case that always does.

The test at first applied a remedy to every statement, and so edited steps that were already saved. It
could then compare only a new job. Now it mends the refused step, and the same job must be right.

## The cost

These are milliseconds of the driver thread's processor time, in single runs on a host whose load
was two to three times its 32 cores. Only large ratios mean anything. A point's time includes one
launch, and is the mean of 3 points, or of 50 for the small state.

| State | Loop's start, 2c8e4fa | Now | Point, 2c8e4fa | Now |
|---|---|---|---|---|
| A number, a list and a generator | 31 | 16 | 7.1 | 3.3 |
| An array of 800 kB | 22 | 9 | 4.5 | 3.2 |
| 50,000 floats | 991 | 298 | 393 | 65 |
| 20,000 tuples | 1,603 | 1,257 | 628 | 181 |
| 2,000 arrays | 222 | 249 (413) | 150 | 67 (163) |
| 5,000 objects | 1,309 | 1,613 (1,779) | 470 | 168 (900 and 1,448) |
| Small, beside an array of 200 MB | 273 | 235 | 130 | 118 |
| Small, beside 200,000 floats | 6,826 | 1,083 | 994 | 357 |
| Small, beside 20,000 objects | 17,189 | 2,632 | 3,288 | 860 |

A step with one launch and no point took 0.080 ms, and now 0.118 ms. The loop adds only a test of the
clock to a step, as it did before.

The figures in brackets, and the rows without any, are from before two changes that were measured
only together. The table of the first state kept its objects alive, so the cheap count always failed
and a wider one followed. That table is now dropped. And the count walks a level at a time.

## A refusal lost the newest points

Under load, a refused driver once left before its last statements had been sent, so the mended
script began again. It now waits for them first.

## Planted bugs

With ties to lists switched off, 150 seeds still passed: the counts found the other holder, and the
steps were repeated. With the counts off too, 6 of the first 100 were wrong.
