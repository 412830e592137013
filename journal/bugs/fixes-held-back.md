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
