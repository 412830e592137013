# Two libraries each got the other's `stencil_init`

**Found by** an independent tester (a model), on compiled kernels.

**How it showed.** Each set a common library's `density` in `stencil_init`. Once both had had a set-up call, the ocean computed with the ice's value, and the ice with the ocean's.

**Cause.** Such libraries [are loaded together](common-library-is-split.md). A library's own `stencil_init` ran first, and its sibling's overwrote what it had set.

**Fix.** Such libraries now [each have their own copy](../common-libraries.md) of the common one. Before that, a second copy was loaded in which the library's own routine ran last, and the order was kept that left its memory nearer to what that routine leaves by itself.

The first fix always kept the second order. An independent tester (a model) found that a common library that counts its users, and obeys the first, then got the sibling's value.

The same tester found the values still swapped if they are in an allocated block, and a file imports `dlopen`, `setvbuf` or the like. Such a copy's blocks were not noted, so the comparison did not see them. The copies that were compared then noted theirs until the order was known. The same held for what comes from `new` in code that uses C++'s strings (`test_so_it_does_in_a_vector_beside_a_string`). [Some blocks were still unseen](swapped-init-in-an-unseen-block.md).

**Not chosen.** If its own always ran last, a common library that sets itself up only once would keep the sibling's values. Looking only at what its own had changed would miss a value that equals the default.

**Test.** `test_each_gets_what_its_own_init_has_set` and `test_so_it_does_if_blocks_may_be_given_away` in `python/tests/test_libraries_with_a_common_one.py`.
