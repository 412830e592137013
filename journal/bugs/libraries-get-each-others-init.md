# Two libraries each got the other's `stencil_init`

**Found by** an independent tester (a model), on compiled kernels.

**How it showed.** Each set a common library's `density` in `stencil_init`. Once both had had a set-up call, the ocean computed with the ice's value, and the ice with the ocean's.

**Cause.** Such libraries [are loaded together](common-library-is-split.md). A library's own `stencil_init` ran first, and its sibling's overwrote what it had set.

**Fix.** If a sibling's changes the variables of the library's own files, or what they lead to, a second copy is loaded in which its own runs last. The order is kept that leaves those nearer to what its own leaves by itself.

The first fix always kept the second order. An independent tester (a model) found that a common library that counts its users, and obeys the first, then got the sibling's value.

The same tester found the values still swapped if they are in an allocated block, and a file imports `dlopen`, `setvbuf` or the like. Such a copy's blocks were not noted, so the comparison did not see them. The copies that are compared now note theirs until the order is known, and then forget them. The same holds for what comes from `new` in code that uses C++'s strings (`test_so_it_does_in_a_vector_beside_a_string`). [Some blocks are still unseen](swapped-init-in-an-unseen-block.md).

**Not chosen.** If its own always ran last, a common library that sets itself up only once would keep the sibling's values. Looking only at what its own had changed would miss a value that equals the default.

**Cost.** A worker then runs those routines once more. While it compares, it holds up to four times the size of the variables that are not zero.

**Test.** `test_each_gets_what_its_own_init_has_set` and `test_so_it_does_if_blocks_may_be_given_away` in `python/tests/test_libraries_with_a_common_one.py`.

**Since then,** the change that caused this has been [held back](fixes-held-back.md#sharing-a-common-library-and-a-call-in-every-partition), which ends the bug.
