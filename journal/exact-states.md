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

A class that pickles itself is trusted to do so exactly.

## A point that cannot be loaded

Pickle hashes a key in a cycle before that has its attributes. If that raised an error, or the collection was a `frozenset`, only the next
driver failed, and the job's work was lost. So it was with a class whose `__new__` needs an argument.

| Option | Verdict |
|---|---|
| Save such collections empty | Not built. The user's `__setstate__` would see them empty, and it mends neither a `frozenset` nor a constructor |
| Refuse every key that reaches its collection | Not built. It refuses cycles that load rightly today, and misses the other causes |
| Load each point in a forked process | Chosen. It tries what a new driver does, and the driver's own objects stay as they are |

The child first gives declared objects their first attributes, as a new driver has them. It has no open files, and ends without a verdict if the
user's code would write a file or start a program. States of plain data, arrays and plain objects do not fork.

At first the child left declared arrays, and containers that hold other objects, with their present contents. A `frozenset` whose member was hashed by
those passed the trial, and failed in the next driver. Now the first contents and attributes of all that is restored in place are pickled as the loop begins,
and the child starts from them. That costs one copy of the first state. References would cost less, but would miss a change inside an inner list, and keep alive
what the loop replaces. An array may lie in a file or in shared memory, so the child first maps its own copy over those pages.

The generated test found a silent fault at seed 0. A dictionary was rebuilt only if it failed to find one of its keys, but it finds a key by its
address whenever the stale hash picks the same slot. Such dictionaries are now always rebuilt. Subclasses of `dict` and `set` were not mended at all,
and from Python 3.14 a tuple keeps its stale hash too.
