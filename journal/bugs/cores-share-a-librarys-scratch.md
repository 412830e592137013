# A worker's cores shared the statics of a user's library

**Found by** an independent tester (a model), on compiled kernels.

**How it showed.** A routine with a static work array ran in one step. Up to 360,000 of 600,000 cells were wrong, with no error.

**Cause.** Three kinds of library were loaded once for all cores: those that were too large to ship, those whose names began like a vendor's, such as `libmpiom.so`, and those that a kernel loaded with `dlopen`.

**Fix.** Each machine copies its own file of a large library for each core. Vendors' names must match whole words. `dlopen` finds the file as the linker would, and loads the instance's own copy of it and of the user's libraries that it needs. Their statics count as the instance's, so set-up calls act once and audits begin afresh.

**What failed.** A first fix ran one native task at a time after any `dlopen`, even of `libm`. That idled all cores but one, and every copy of the kernels still repeated its set-up calls in the one plugin.

An independent tester (a model) then found what a copy had lost: `dladdr` and `$ORIGIN` led to no folder, and `dlsym` missed names that have aliases, and copies that were made global later. Each now answers as for the original.

**What remains.** A plugin that is loaded with `RTLD_GLOBAL` offers its symbols to the whole process, so a second copy would bind to the first. It still has one copy, and tasks take turns. Its scratch is safe, but a set-up call that changes it is repeated by each core.

**Cost.** Each core holds its own copy of a large library's or a plugin's file.

**Test.** `test_each_copy_has_its_own_model` in `python/tests/test_libraries_like_programs.py`, and `python/tests/test_plugins.py`.
