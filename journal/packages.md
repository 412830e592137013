# Installed packages are compared, sent, and compared again

## The problem

A host imports its own copy of an installed package, so what the script has changed there must be
sent. The driver used to read code to guess those changes. Seven known issues were wrong guesses,
and each gave a wrong answer in silence: a setting made by a helper, a cache cleared through another
package, a list changed under another name, and so on.

## The options

| Option | Outcome |
|---|---|
| Better guesses | Each fix left another spelling |
| Require `job.setup` for every package | A later `ocean.GRAVITY = 9` stays behind in silence |
| Mirror every object into the host | In an earlier prototype, 27 of 64 cases became right and 23 were refused. Nothing checked the copying, it copied first-use flags without their compiled state, and MetPy cost 10 ms a launch |
| Compare with a fresh import, send the differences, and compare again in the host | Chosen. An earlier 70-line prototype made 9 of 11 cases right and refused 2. A change that assigning cannot carry is refused by its path |

The driver pairs its objects with the rows of a fresh import (`_shipping/packages/pairing.py`). A
host assigns what differs within a pair, and gets a copy of each object that has no partner.
Listed libraries are too large for that, and are compared only by their variables.

## Costs

These are milliseconds of CPU, as driver + other processes, for one task on the reference runner
under plain `python`. The new code was a development build, and the machine's load was about 100 on
32 cores, so they are rough. A range covers two or three runs, and a lone figure is one run.

| | Before | Now |
|---|---|---|
| `import stencil`, with all the release's other changes (five runs) | 22 to 32 | 44 to 52 |
| First launch, NumPy only (mostly the index of the machine's packages) | 41 + 274 | 210 + 391 |
| First launch, gsw | 153 + 274 | 325 to 413 + 755 to 947 |
| First launch, MetPy (22,800 objects) | 5,200 to 5,800 + 1,900 | 9,600 to 13,700 + 14,100 to 19,800 |
| Steady launch, NumPy only | 0.02 to 0.05 + 0.02 | 0.03 + 0.03 |
| Steady launch, gsw | 0.05 to 0.11 + 0.03 to 0.04 | 0.08 to 0.13 + 0.07 to 0.13 |
| Steady launch, MetPy | 0.11 + 0.06 | 2.0 to 3.6 + 0.7 to 1.0 |
| Launch after a number in gsw changes again | 0.3 to 0.5 + 0.3 to 0.4 | 8 + 4 |
| The same in MetPy | 0.6 to 1.1 + 0.5 to 0.8 | 183 + 87 |

Two losses were cut:

- Any change to a package cost a new survey: 85 ms for gsw, and 6.5 s for MetPy. A survey now takes
  in new numbers, strings and arrays of the same shape at places that differ already. It does so only
  where a new survey would find the same, since a rerun that skips steps must get the same
  fingerprint. The first attempt gained nothing, because only the stale snapshot kept the survey
  alive. Other changes still cost a survey.
- Guarding slots by an object's bytes, and subclasses of `dict` by their version, took MetPy's steady
  launch from 4.9 ms to between 2.0 and 3.6. That misses the aim of 1 ms. Listing MetPy and Pint would
  meet it, but would stop comparing their registries.

## What failed

- A process id in a private dictionary travelled like any number, and gave a wrong answer. A module
  that uses `os.getpid` or `os.open` is now treated like compiled code.
- A private dictionary that is made from a set differs in order between imports, and so was taken for
  the process's own, with any key that the script had added. Now only its order is.
- A cached hash of Pint's made a host refuse MetPy, since the driver had another hash key. Cached
  hashes now stay in their process.
- The generative test found that a host made a cached result again although its import had made one,
  which broke an alias (seed 126). It also found needless refusals, of a copied view (seed 58) and of
  private variables beside what a set-up function had made (seed 126).

Seeds 0 to 999 of `test_generated_packages.py` then gave no wrong answer. In 246 of their 250 scripts,
179 cases were refused, and right once their changes were made in `job.setup`. In the other four, the
refusal of an object with its own pickling did not name that remedy. Now it does, and the remedy works.
