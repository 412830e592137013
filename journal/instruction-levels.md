# Build kernels for several instruction levels

**Problem.** `stencil.build` emitted SSE2, so that a library ran on any machine. A standalone driver of the Fortran ocean took a third less time with AVX-512.
But a task may run again on another machine, and must then give the same bits.

## What differs between levels

We expected `-ffp-contract=off` to be enough. It is not. These are **real** results of GCC 12.2 and glibc 2.36, for loops over 11 equal items.

| Code | What happened |
|---|---|
| Fortran's `exp` | Whole vectors go to libmvec, and the remainder to the scalar function. For 417 of 1,000 arguments the 11 results were not all equal, **even with SSE2** |
| A complex product | Four fused instructions with AVX-512, which includes them. None with `-mavx2` |
| Fortran's `max(a, 0d0)`, for -0 or NaN | With SSE2, the last item was `a` and the others 0. With wider vectors all were 0 |
| `a * b + a`, for NaNs of two signs | A NaN whose sign depended on the level, and on the item's place |

The first row was a bug already: with automatic tiles, the last bits of such a kernel depended on the number of cores. Vector maths is now off at every level.
That changes the bits of those programs once, so it is an upgrade step, and the resume of an older state says so. It also slows loops that do little but call `exp`, by an amount that we did not measure.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Compile on each worker | It needs a compiler there, and nothing compares the results |
| `target_clones` | Users would mark each function, and gfortran lacks it |
| Only the driver's level, for every library | Safe, but any older machine is left out, even for plain arithmetic |
| Rewrite `maxpd` in the assembly into a symmetric sequence | GCC also uses it for `merge(a, b, a > b)`, whose result is defined, and the two have the same instruction. [It was built later](operand-order.md) |
| **Build all levels, and inspect the code** | Chosen |

A wide level is dropped if it has a fused or approximate instruction, calls vector maths, or is preprocessed to other text. Flags that allow reordering leave one level.
They are read from the compiler's own plan, so those of a wrapper count. Other compilers get one level, since none was tested.

No flag fixes the order of the operands of Fortran's `min` and `max`. A library that had them, such as the ocean's, was at first shipped at the driver's level alone, and older machines were left out.
Its results could still depend on the tiles, as could the bits of NaNs. [Operand order](operand-order.md) says how both were fixed.

The builds travel as more files of the bundle, named after their levels, so the stored format is unchanged.

## Figures

**Real,** on a host with a load of 350 to 500, so only CPU time says much. The ocean at one degree ran 22 steps on one MPI rank, with the flags of each level, twice. All six digests were equal.

| | SSE2 | AVX2 | AVX-512 |
|---|---|---|---|
| CPU seconds in the model | 2.5, 3.5 | 2.1, 2.5 | 2.0, 2.3 |
| CPU seconds to compile `physics.f90` | 1.24 | 1.50 | 1.65 |

| Building the ocean's library | One level | Three, side by side |
|---|---|---|
| Cold, seconds | 2.7, 3.4 | 6.1, 6.0 |
| Cold, CPU seconds | 1.8, 2.3 | 9.3, 8.5 |
| Cached, seconds | 0.41, 0.43 | 0.81, 0.78 |
