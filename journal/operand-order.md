# Results that depended on the order of two operands

**Problem.** GCC orders operands differently in a loop's vector body, in its remainder, and at each [instruction level](instruction-levels.md).
`maxpd` returns its second operand for two zeros or for any NaN, and `addpd` returns the first of two NaNs. So `max(a, 0d0)` of -0 or NaN, and the bits of any NaN, depended on the tiles.
NumPy's sums do the same to NaNs. A sound kernel could also be refused: `a + b` failed the check of automatic tiles.

`python/tests/test_operand_order.py` generates expressions in C and Fortran, and runs them on zeros, infinities and NaNs, with three tilings at three levels. It decided most of what follows.

C and C++ have since left this design, and Fortran's part is narrower, since it [miscompiled masks](bugs/build-drops-signs.md).

## Minima and maxima

| Option | Verdict |
|---|---|
| A flag | We found none. gfortran emits the commutative operation whatever the flags |
| Replace the intrinsics in the source | That needs a Fortran parser, and breaks constant expressions. Not built |
| Tell `max` from `merge(a, b, a > b)` by the labels of `-dp` | **A wrong guess** for vectors. Scalars are `smaxdf3` and `*ieee_smaxdf3`, but both kinds of vector are `ieee_maxv2df3` |
| **Labels for scalars, and GCC's dump of each function for vectors** | Chosen. A function that has both kinds is compiled again with its selections left scalar |
| `vrangepd` with AVX-512 | It cost nothing (0.317 s against 0.317). But it drops quiet NaNs and keeps signalling ones, and we counted 8 or more instructions to copy that with AVX2 |
| **Run both orders, and merge the bits** | Chosen. It takes 3 to 5 instructions, gives IEEE 754's `minimum` and `maximum`, and hides no NaN |
| **One order, where GCC notes that an operand is a constant** | Chosen. It applies to 34 of the ocean's 82 vector instructions with AVX2 |

**Real:** seconds for 20 steps of the ocean at one degree, on four MPI ranks, with GCC 12.2. Each is the median and the range of 11 runs in turn, on reserved cores of a host with a load of 40 to 75. Every run gave the same digest.

| | As GCC compiles it | Both orders | With the shortcut for constants, and one instruction fewer for narrow maxima |
|---|---|---|---|
| AVX-512 | 0.321 (0.296-0.350) | 0.337 (0.307-0.354) | 0.329 (0.316-0.375) |
| AVX-512, again | 0.354 (0.326-0.392) | | 0.340 (0.325-0.373) |
| AVX2 | 0.337 (0.314-0.373) | 0.378 (0.357-0.440) | 0.361 (0.317-0.394) |
| SSE2 | 0.500 (0.417-0.526) | | 0.557 (0.499-0.665) |

Reserving a register cost nothing with AVX-512 (0.312 against 0.317). Libraries with minima are no longer held to the driver's level.

## NaNs

| Option | Verdict |
|---|---|
| Make NaNs alike after each task | A pass over memory in every task. Not built |
| Run sums and products in both orders too | The ocean took 1.5, 1.7 and 2.0 times as long with AVX-512, AVX2 and SSE2 (medians of 3) |
| That, only in libraries that use `sign` | Built in the commit "Make minima, maxima and NaNs independent of tiles and instruction levels", and **it failed** for 12 of 48 generated libraries. GCC also moves negations, as from `-(0 * b)` to `-0 * b`, in only some copies of a loop |
| **One NaN wherever bits leave or are compared** | Chosen: `Dtype::canonical`. It serves fetches, checksums, audits, `--check`, and the checks of parts, edges and ghost zones, which all read those bytes anyway. Output does the same in NumPy. Reductions already refused NaN |
| **`sign` takes a NaN as positive** | Chosen. It costs only the functions that use it, and also serves a NaN that another kernel made |

The `and` that picks out a sign has the same label as those of `abs` and of selections. But its operands show which it is, so every `and` in such a function gets nine more instructions.
AVX-512 would merge it into `vpternlog`, so those files stop at AVX2. We did not measure that cost; the ocean has no `sign`.

The price is that a fetch no longer has the bytes of a plain NumPy run that makes NaNs, since x86 makes negative ones. Those bytes depended on the array's length anyway.
Checkpoints and exports keep their bits. So no stored data changes, and a resumed kernel sees just what it would have seen.

The test also found that Fortran's parentheses vanish when a loop is vectorised. GCC then simplified `sign(1d0, (b * b))` to 1 in the vector body alone. `-fno-protect-parens` drops them everywhere, and reorders nothing unless other flags allow that.

## Left open

- Code that we do not compile can still show a NaN's sign, as `np.signbit` does. `np.fmax` and `np.fmin` also pick between two zeros by an item's place (NumPy 2.4); `np.maximum`, `np.minimum` and `np.clip` do not.
- Any kernel can read a NaN's bits as an integer, as with `transfer`. And `sign` takes the one NaN that has every bit set as negative, since that looks like a selection's mask. Blank margins hold it.
- Reals of more than 64 bits are not rewritten. They are never vectorised.
- That GCC simplifies all copies of a loop alike is tested, not proved.
