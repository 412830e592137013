# `stencil.build` dropped the sign of numbers whose bits were masked

**Found by** an independent tester (a model), on clients and users' files.

**How it showed.** A routine called `sign` or `copysign`, and also cleared the low bits of a real. -2 + 0.5 gave +1.5, in the reference run too.

**Cause.** To make `sign` take a NaN as positive, every `and` of reals in such a function was rewritten in the compiler's assembly. GCC also uses that instruction for a user's own mask, which can look like a NaN.

**Fix.** The assembly of C and C++ is no longer touched. Their `<math.h>` and `<cmath>` are wrapped, and give `copysign`, `signbit`, `fmin` and `fmax` inline definitions.
Fortran's rewrite is narrowed. A routine that has `sign` and any vector of integers is compiled again without vectors. In what is left, each `and` of reals has one of the compiler's own masks: a sign, its complement, or a comparison's.
Scalar masks are integer instructions, with other labels. A function that is not in the compiler's dump is never rewritten.

**Tried for Fortran, and failed.** With `-O0`, `-fsignaling-nans`, `-frounding-math -mieee-fp`, `-fno-sign-zero` and `-fno-builtin`, gfortran 12 emits the same `maxsd` and `andpd`.
A generic interface called `max` overrides the intrinsic, but must be put into each scoping unit, which takes a parser. That was not built.
The first narrowing looked only for bitwise operations in the dump. The generated test broke it in two of 16 Fortran libraries, since GCC later turns two shifts into an `and`.

An independent tester (a model) then found sources that no longer compiled: C++ under `-fno-builtin`, those that define their own `fmax`, and `target("no-fma")`. `test_unusual_sources_still_build` has each. It also found that `__builtin_copysign` had lost its fixed result, so those names are mapped too.

**Cost.** Such Fortran routines lose their vectors; that was not timed, and the ocean example has none. GCC inlines nothing into a function with `target("arch=...")`, so a C or C++ file that has one calls the definitions instead,
and cannot use them in constant expressions.

**Test.** `test_random_loops_agree_with_the_plain_compiler_at_each_level` in `python/tests/test_plain_compiler.py`. It passed for 60 seeds.
