# A submitted script's `read` and `output` ignored `os.chdir`

**Found by** an independent tester (a model), on outputs.

**How it showed.** The script entered its case's folder, but read the submitting folder's input, and with `overwrite=True` replaced that folder's output.

**Cause.** Relative paths always began where it was submitted. Only kernels followed the script.

**Fix.** They begin in the kernels' working directory. That covers forcings and weights too.
A tester (a model) then found that `os.chdir("../results")` led an output into the node's private folder. Up to two levels above the script's own folder now stand for those above the submitting one. Any higher folder could also have been named by its full path, and is taken as it is.

**Test.** `test_or_where_the_script_has_gone` in `python/tests/test_command.py`.
