# Two libraries swap their `stencil_init` values in a block that is not noted

**Found by** a developer (a model), while mending [the wider case](libraries-get-each-others-init.md).

**How it showed.** A common library keeps a value in a block from `valloc`. Two libraries give it 1025 and 917 in their `stencil_init`, and their kernels silently compute with 917 and 1025.

An independent tester (a model) showed the swap with static variables too, if the common library gives each caller a number that it keeps. 82057b98 was right in both.

**Cause.** The order of those routines was chosen by comparing variables and noted blocks. Other blocks were not compared, and with numbers no order leaves all that a library's own routine had set.

**Fix.** Loading libraries together is [held back](fixes-held-back.md#sharing-a-common-library-and-a-call-in-every-partition), so each has its own copy of the common one, as at 82057b98. [A trial](../common-libraries.md) mended it too.

**Test.** `test_so_it_does_in_a_block_that_the_system_allocates` and the next two, in `python/tests/test_libraries_with_a_common_one.py`.
