# A restart point saves what pickle leaves out

## The problem

[An attempt to break states](breaking-states-and-settings.md) left three silent cases: a NaN that the loop made, a dictionary's
iterator, and an array's write flag. Asking why each failed led to more. An iterator over a declared list that had grown went back
to the list's first length. A key whose class had a default for its hashed attribute was no longer found.

## The options

| Option | Verdict |
|---|---|
| Load each point again, and compare | Not built. It runs the user's `__setstate__` in the live driver, and cannot try what is restored in place |
| Give every number a reference | Not built. Each would take more of a point's 40 MiB |
| Mend only NaN | Not built. `is` would stay wrong for other numbers |
| Make a dictionary's iterator again, at its position | Not built. It must exist before its holders, and refilling the dictionary afterwards invalidates it |
| The three rules below | Chosen |

- **All that the state holds twice comes back as one object.** Pickle does that for everything but integers and floats, so those that have two holders get a reference.
- **What depends on another object is settled once all are whole.** That is the position of an iterator, the hash of a key, and the lock on an array.
- **An iterator that would come back without its collection is refused,** unless nothing else can reach that.

Of the first 27 cases in `test_exact_states.py`, 20 failed on the earlier code. Seven of those expect the new refusal.

## The cost

These are milliseconds of the driver's thread for a point: the median and range of five, on a host with a load of over 100 on 32 cores.
They were measured before the rule for keys was added. Points are spaced to take 2% of the time, so dearer ones are rarer.

| State | Before | After |
|---|---|---|
| One number | 0.9 (0.9 to 1.9) | 0.9 (0.8 to 1.1) |
| 50,000 floats | 61 (59 to 62) | 89 (86 to 91) |
| The same floats in two lists | 140 (115 to 157) | 340 (224 to 357) |
| 5,000 objects | 342 (268 to 366) | 377 (366 to 386) |

## What remains

Pickle still hashes a key in a cycle before that has its attributes. If that raises an error, or the collection is a `frozenset`, the next
driver fails. Saving such collections empty would mend the first, but would show them empty to the user's `__setstate__`.
A class that pickles itself is trusted to do so exactly.
