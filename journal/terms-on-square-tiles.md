# Terms on square tiles

## The problem

Stencil leaves land out of a reduction by the position of each term. On a square tile, `h.T` has the shape of `h`,
so the wrong terms were left out, silently. Until 2c8e4fa, transposes were followed by reading the kernel and by one
confined trial. Scripts showed three misses: a helper's transpose, one that began at a later call, and a machine
with no seccomp. Terms that were flattened in Fortran's order were wrong on tiles of any shape.

## Options

| Option | Outcome |
|---|---|
| Require a label on all terms | It refuses the guide's own sums |
| Recut every grid into tiles that are not square | Scripts and exports rely on their fixed tiles. Only automatic tiles avoid squares: with land, a grid of 300 by 420 cells on three cores had 5 by 7 tiles, and now has 4 by 8 |
| Try only a kernel's first task | It misses a transpose that depends on an argument or the iteration |
| Run each unlabelled task of a square coastal tile again, on a copy less one row | Chosen. Such a task calls its kernel twice until it is labelled |

An earlier prototype in NumPy passed three sound kernels, and refused three that transposed and one with a fixed
work array. Flattened terms on a coast are always refused, since no shape shows their order. So is an unlabelled
minimum or maximum that the kernel took itself without `task.sea`: zero on land does no harm to a sum, but may be
the minimum, and `--check` missed that where all land lay within a halo's reach.

## Files

A trial must not write. Refusing afterwards is too late, as the file then holds a short tile. Denying calls is not
enough either, since a write to a log that is already open takes no path. So a task that has changed a file is
refused with no trial, and during a trial the worker denies each change, or sends a native one to a private copy.

At first the runs of `--check` all made trials. But nothing observes the files of the serial and isolated runs, and
in the serial one a trial disturbs the scratch that the run exists to show. Only the lasting run makes them now.

Flipped and rolled terms keep their shape, and no trial can tell them from what was meant.

## An attempt to break it

A model that had written none of this code tried 17 ways to rearrange terms on nine tilings, and every order of three axes on eight more, with
cubic tiles and as many levels as rows. Whatever changed the shape on some tile was right or refused. Three ways were wrong: `h.T.reshape(h.shape)`,
`h.ravel("F").reshape(h.shape)`, and a transpose made only if the tile is square. Each keeps the tile's shape on every tile, as a flip does. Such a kernel
returns the same array as one that means to give each cell the value of another, and that one must be accepted, so no rule can refuse it.
