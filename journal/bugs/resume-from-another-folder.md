# A resume from another folder read the set-up's version of an input

Found by an independent tester (a model), on a record of clients' requests.

**How it showed.** It gave 128 for 230. A rerun from another folder failed its job.

**Cause.** A point named files relative to the working directory, however the script had named them.

**Fix.** A point also has its folder. A file is put back at whichever meaning of its name the new set-up has reset. Other files of skipped steps are copied from the earlier folder at their first use, since only a use shows that a path is relative.

**Cost.** A log that is continued in another folder begins with the earlier lines.

**Test.** `test_an_input_with_a_full_path_is_put_back_from_another_folder` and `test_files_with_relative_paths_follow_to_another_folder` in `python/tests/test_skipped_effects.py`.
