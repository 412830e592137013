# A long string constant hung `stencil.build`

**Found by** an independent tester (a model), on the checks of native kernels.

**How it showed.** A kernel printed 99,999 characters. Its build went on for minutes, and ignored interrupts.

**Cause.** Two patterns that search the compiler's listing began anew at each character of a word.

**Fix.** They begin only where a word does.

**Test.** `python/tests/test_long_constants.py`.
