# A private file that a set-up call read was readable in the log

**Who found it.** An independent tester (a model), on secrets and other accounts.

**How it showed.** A dummy password from a file of mode 0600 was in all three logs after the job had ended.

**Cause.** A job keeps such files, so that a set-up call that is repeated after a failure reads the same bytes.

**Fix.** [The log is encrypted](../encrypted-log.md). Keeping only the version of a file that others cannot read was not chosen: under umask 077 that is every file, and those jobs would fail after an edit that they now survive.

**Test.** `test_no_variable_argument_file_or_error_can_be_read_from_it` in `python/tests/test_encrypted_log.py`.
