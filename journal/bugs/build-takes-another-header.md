# `stencil.build` took another header than the compiler does

**Found by** an independent tester (a model), on compiled kernels.

**How it showed.** With defaults beside the source, and `-I` naming an experiment's headers, `#include <size.h>` got the defaults.

**Cause.** A copy of the source was compiled, and its real folder was put first on the search path.

**Fix.** The source is compiled through a link to its folder, so the compiler's own rules apply. That folder is also searched last, for sources that have relied on it.

**Cost.** None.

An independent tester (a model) found that this broke `-I.`, which had only seemed to work, since the compiler runs in a temporary folder. Relative folders of headers now start from the driver's.

**Test.** `test_headers_are_found_as_the_compiler_does` in `python/tests/test_libraries_like_programs.py`.
