# `stencil.build` spoiled `fabsf` in a function that targets AVX-512

**Found by** an independent tester (a model), on clients and users' files.

**How it showed.** 13 of 64 cells were wrong, by up to 1.2.

**Cause.** The rewrite of assembly relied on `-mno-avx512f`, which an attribute overrules. The added instructions then read 64 bytes from constants of 32.

**Fix.** C and C++ are [no longer rewritten](build-drops-signs.md).

**Test.** `test_random_loops_agree_with_the_plain_compiler_at_each_level` in `python/tests/test_plain_compiler.py`. Its C functions have random targets.
