# A resume says that an unchanged kernel differs (fix undone)

Reports: state notice.

**How it shows.** A kernel captures a part of the `State` that changes. The resumed script is told that it "has other code, or captures other data". The job goes on rightly.

**Cause.** A kernel is declared as its first image, with the places of the words that have changed since, which travel as parameters. A driver that has skipped steps begins with a later image.

**What was tried.** A restart point held those places, and the first image's words there, so that the next driver declared the same kernel.
That ended the false notice, but hid a true one. A loop that launches both `scaled(0.1)` and `scaled(0.7)` varies the word of that constant, so after an edit to `scaled(0.3)` the resume no longer named the kernel.
A resume promises to print which kernels differ, and a false notice does less harm than a missing one, so the fix was undone.

**Test.** `testing/known_issues/driver/resume_says_a_kernel_differs.py`, which is expected to fail.
