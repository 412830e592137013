# The bits of a NaN can depend on the tiles

**Found by** an independent reviewer (a model), from the limits in the documents.

**How it showed.** A Python kernel adds two NaNs of opposite signs, and reads the sum's sign. That differs between tilings.

**Cause.** The processor returns its first operand's NaN. NumPy's vector loops and their scalar tails put the operands in different orders, so the sign depends on a cell's place in its tile.

**No fix is possible** outside the kernel. The NaN is made and read within one task, in machine code that Stencil did not compile, and only an ordinary number comes out.
Making all NaNs alike before each task does not help, since `-x` and `inf - inf` make the other sign again. Trapping invalid operations sees no quiet NaN. [Rewriting a compiler's output](../operand-order.md) was tried for Stencil's own builds, and cannot reach NumPy.

**Test.** `testing/known_issues/answers/sign_of_a_nan_depends_on_the_tiles.py`, which is expected to fail.
