# A plain resume was refused if a program replaced an input where the export was cut

**Who found it.** It was a known issue.

**How it showed.** The first task found another version than the export names, and the job failed.

**Cause.** The driver looked for unobserved changes only in files that tasks of the resumed job had read.

**Fix.** Before an unobserved program, it notes the versions of up to 256 MiB or 1,024 of the files that the export names. A change then counts as an update of that version, so it is accepted only if that was the exported one.

**Test.** `test_an_unobserved_program_may_change_the_exported_version_of_an_input` in `python/tests/test_resumed_files.py`.
