# Fixes that were built and held back

At 82057b98 these commits were in the history, but their changes were not in the tree. All have since been finished and merged, and each bug's own file says how. The table says what each lacked.

| Up to | It fixes | Why it was held back |
|---|---|---|
| 494a7937 | A resumed set-up that wipes results, by denying the call | An independent tester (a model) found three sound resumes refused: a kernel with a scratch file that is also launched before the loop, a log that four partitions share, and a script with no `State` that reads its tasks' log. Empty results are deleted before the refusal. Two tests of `test_driver_files.py` fail |
| 24b5be14 | Export of a resumed job; a submitted script's own folder | Its tests have not passed |
| 1fd04ef3 | Wedged link; hang with every worker alive; worker of a cancelled job; two seeds; parts of halos' memory and harmful moves | No fault tests, timing or independent test. Its replaced tests have had no second reader |
| 9bb464d6 | Launches with numbers alone; set-up calls that draw; libraries unlike programs | Its modules form two import cycles. It also needs `Setup.of_sibling` declared, and its alias `Key` renamed |
| d8609b84 | Cores share statics; narrowed vector | Not linted, and the other native tests were not run |
| d67e9fb9 | Record of an interrupted job | Only its own tests were run. Ctrl-C may fail a job, where the promise is that it cancels |

## Sharing a common library, and a call in every partition

Commit 4c9c93ad has both fixes. They were taken out again, since each made some programs worse than at 82057b98, and together they took about 800 lines. Their tests are strict expected failures.

| Fix | What it made worse | Why it waits |
|---|---|---|
| [Libraries that link to a common one are loaded together](common-library-is-split.md) | Libraries that each set it up got [each other's values](swapped-init-in-an-unseen-block.md), or [failed](common-library-is-set-up-twice.md) | [A trial](../common-libraries.md) mends most of that, but not a C++ exception. And a library whose set-up calls relied on having its own copy gets other answers |
| [A launch with numbers alone runs in every partition that it tells apart](call-skipped-in-some-partitions.md), and [one may only draw](set-up-call-that-only-draws.md) | Each partition's call [leaked its tables](set-up-that-leaks.md) | Commit 31af2b1e frees small blocks that no shared code can know of. In a library that links to NetCDF it cannot: a small block shows no sure sign of having been freed and given out again |
