# Other accounts could read an audit's copies

**Who found it.** An independent tester (a model), on secrets and other accounts.

**How it showed.** A second account read a private result in `.stencil-copies-*`, in the temporary folder.

**Cause.** That folder followed the umask.

**Fix.** It is made with mode 0700, as is the folder for a repeated set-up call's drafts.

**Cost.** None.

**Test.** `test_an_audits_copies_are_private` in `python/tests/test_modes_of_files.py`.
