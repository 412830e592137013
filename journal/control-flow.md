# Branches and breaks run on the workers

**Problem.** The workers could run only `do ... until`. A `while`, an `if` or a `break` on a reduced value went through the driver, and so did
`np.minimum(dt, x)` and keeping a solver's residuals. Each such wait idles every core while a commit and then a statement pass through the
controllers' log. A new user's port of CloverLeaf ran up to 2.5 times slower for it, and nothing said why.

## One forward jump

| Option | Why not, or why |
|---|---|
| Ops for `If`, `Else`, `While` and `Break` | Each needs its own case in the checks, the compiler, the reference run, the worker and the fingerprints |
| Only `If`, with a break as a flag that guards the rest of the loop | The client must rewrite every enclosing block, and the workers test the flag once for each |
| Predicated launches, which do nothing if a value is false | Their halos would still be exchanged |
| **Scopes, as in WebAssembly.** `End` may jump back, and `Break` may jump forward out of any enclosing scope | One new op gives all four. A branch is a scope of one round |

Only the last was built. `Begin` and `End` are the old `Repeat` and `Until`, so old loops keep their fingerprints and their exports resume.
Checkpoints and moves needed nothing: they are orders, and a scope lies inside one order.

## What may be skipped counts for nothing afterwards

That one rule settles each hazard.

| Hazard | Rule |
|---|---|
| Halos | After a scope, a halo is current only if it was at every exit. No send is moved across a jump |
| Dead fields, and fields that an export leaves out | A launch that a break may skip overwrites nothing (`Body::overwrites`) |
| Scratch fields | Such an overwrite lasts until its scope ends. A later `write` is refused, since taking it for the first would clear what the branch wrote |
| Values and variables | Their handles name that scope, and the client refuses them once it has ended. Zero or NaN would have been a silent wrong answer |
| Python state | At each break it must be what it is at the block's end, except for names that are never read again |
| Replays | Registers are zero when a block begins. Workers used to keep the previous block's, which no op could see until one could be skipped |

The price is that `if` and `else` are two scopes, so a scratch field or a value that both make is still refused after them.

The simulator's 400 seeds with branches caught each of five planted bugs: stale registers, round counts that survive a break, halos taken
from the last exit alone, a send moved across a jump, and a skippable overwrite taken as certain. The last was the rarest, and first showed at the 280th seed.
Older seeds keep their programs, so that their regressions still mean something.

## Histories are registers

| Option | Cost |
|---|---|
| A list field in one partition | In proportion to its length. But an edit can remove the partition, and such a field ties an export to its tiles |
| A new stream of results from the root | In proportion too, but it needs its own place in reports, the log, the record, exports and replay checks |
| **A fixed run of the block's registers** | In proportion to its limit. All of the above already works for values |

Only the last was built. Its cost, about 1 µs for each slot in each block, is why the default limit is at most 1,000. If solvers with long
histories in every short step turn out to be common, encode runs of zeros in reports and in the record.

## Measured

Real, from `bench/python/control_flow.py`: a release build, three workers of two cores on one host, 16 tiles of 32 x 32 cells, and kernels in C.
The figures are microseconds in each of three runs, and the answers were equal. The cluster had eight CPUs to itself, but the host's load was 57 to 87
and its disk was shared, so a wait for the log is probably dearer here than on a quiet host.

| | On the workers | Through the driver |
|---|---|---|
| A round of `while`, with a history | 188, 155, 143 | 8,550, 6,496, 4,832 |
| A step with an `if` | 512, 273, 420 | 9,305, 10,383, 7,091 |
| A step with `np.minimum`, against `min` | 211, 231, 177 | 4,595, 5,008, 5,046 |

| A step with a history whose limit is | 1 | 100 | 1,000 | 10,000 |
|---|---|---|---|---|
| | 236, 227, 192 | 357, 295, 348 | 1,436, 821, 1,163 | 10,707, 9,710, 12,348 |

## Saying so

A wait matters only if the workers have nothing queued behind it, which the client knows without a clock: the value comes from the open block or the one
before. A line that does so 16 times, with no free step between, is reported once. The first version used Python's warnings, which would
have ended any script that makes them errors. It also counted across jobs, and so blamed an ensemble for one read in each.

`np.minimum` is not Python's `min`: it passes on a NaN, widens the type, and of two zeros gives the second on x86-64. So it has an op of its own.
`np.fmin` still waits, since NumPy's scalar and vector loops disagree on zeros.
