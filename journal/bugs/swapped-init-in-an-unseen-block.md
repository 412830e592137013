# Two libraries swap their `stencil_init` values in a block that is not noted

**Found by** a developer (a model), while mending [the wider case](libraries-get-each-others-init.md).

**How it showed.** A common library keeps a value in a block from `valloc`. Two libraries give it 1025 and 917 in their `stencil_init`, and their kernels silently compute with 917 and 1025.

**Cause.** The order of those routines is chosen by comparing variables and noted blocks. By the code, a block is not noted either if a plugin, an installed library or the C++ library itself allocates it, if a file defines `operator new`, or if it comes from `new` in code that uses both C++'s strings and an installed library. The wider case also remains if a `stencil_init` is weak or versioned, or its file has no GNU hash table.

A noted block can also mislead, if other code frees it and a variable still points there. With a 40 MiB block that `stencil_init` freed through `dlsym`, 4 of 6 jobs were wrong, and none of 6 once it cleared the pointer. The comparison probably reads whatever has been mapped there since. By the code, that could also crash the worker, which was not seen.

**Not fixed.** No fix was built. The size of such a block is unknown, and it may hold old bytes that differ between copies. To refuse every unknown pointer would refuse sound libraries that keep a `FILE`.

**Test.** `test_so_it_does_in_a_block_that_the_system_allocates` in `python/tests/test_libraries_with_a_common_one.py` is an expected failure.

**Another form.** An independent tester (a model) showed the swap with static variables too, if the common library gives each caller a number that it keeps. Neither order then leaves all that the library's own `stencil_init` had set, and `open_in_order` takes the first. 82057b98 is right there. No fix was built.
