# A kernel that depends on its automatic tiles in one step is not refused

**Found by** an independent reviewer (a model), from the limits in the documents. It is still open.

**How it shows.** A kernel subtracts its tile's mean in step 50 of 60. The answer follows the number of tiles, with no error.

**Cause.** Only a kernel's 1st, 2nd, 5th, 17th... launch is repeated in parts. Nothing outside a kernel shows that a step takes another branch.

**What was tried.** Two denser schedules were built. Each was run three times in the reference run, in a development build on a busy host, so the times are rough.

| Tasks that are repeated | Refuses that kernel | And one that does so in one tile only | CPU for 40 steps of the example ocean, 6 tiles | For 600 launches of a NumPy stencil, 15 tiles |
|---|---|---|---|---|
| Samples, as now | No | No | 2.5 to 3.3 s | 0.25 to 0.47 s |
| Also one tile of every launch, in turn | Yes | No | 3.2 to 4.7 s | 0.63 to 0.84 s |
| All | Yes | Yes | 5.6 to 9.0 s | 5.1 to 5.7 s |

**Why neither was kept.** Turns leave the bug for any breach that is local. Their CPU cost falls with more tiles, but a launch that reduces must wait for the one tile that is repeated.
Repeating every task does refuse both kernels, and was rejected for its cost to sound ones. It would also end fusion and early edges, which a tested task skips, and repeat every print. It is still no proof, since it tries only one way to cut each tile.

**Test.** `testing/known_issues/answers/tiles_matter_in_one_step.py` shows the bug.
