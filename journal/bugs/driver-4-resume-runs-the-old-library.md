# A resumed job ran the old library

Reports: driver 4.

**How it showed.** A declared model kept its library in a component, or its kernels in a list. After a rebuild, `--resume-from` ran the old code with no notice. So it did for a Numba function anywhere in the state.

**Cause.** Only a declared object's own attributes were left out of the saved state. Anything deeper was pickled with its code.

**Fix.** `_driver/saved_code.py` saves such code as the paths by which the script reaches it, with a kernel's name, and finds the new script's. Libraries that an earlier export holds whole are given the new code in the same way. Code that the loop itself has built has no counterpart, so it comes back as it was, with a notice.

**Cost.** Saved states have a new kind of reference, and are smaller. Earlier ones still load. An edited script that no longer has the library at any of its paths is refused, and told which to declare.

**Test.** `test_a_resumed_job_runs_the_new_scripts_compiled_code` and `test_a_library_that_the_loop_has_built_comes_back_with_a_notice` in `python/tests/test_restart.py`.
