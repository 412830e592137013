# Coordinates that do not depend on the order of declarations

**The problem.** A grid learns its coordinates from its first labelled array. [Weights](bugs/weights-before-coordinates.md) and [outputs](bugs/output-before-coordinates.md)
that came earlier found nothing to compare with, and went by position. Each had its own rule for comparing.

Only the last option was built.

| Option | Why not |
|---|---|
| Refuse them on a grid with no coordinates | Scripts with only plain arrays are sound |
| Match them again when the grid learns | A regridder's tables are uploaded by then, and records may be written |
| Give the grid their names and coordinates | Outputs would gain axes that are named after a file of weights, and an output's kilometres would refuse a file's degrees |
| **Keep them as assumptions** | Chosen |

An assumption is a set of labels in the grid's order. An array is matched to what the grid knows and to what it assumes, by the one function `KnownAxes._match`.
Whenever the grid learns something, every assumption is matched again, and must still be in order. Weights must also lie at the same places. An output's
coordinates may be in another measure, so they count only where they can be compared. Grids that have shared a launch are checked against each other at the same moments.

`python/tests/test_generated_labels.py` stores one dataset in random ways, and declares its uses in random orders. It found two mistakes in the first version.
A likeness of names outranked the places, which refused sound weights. And a regridded forcing's levels had no name if its grid had none yet.
