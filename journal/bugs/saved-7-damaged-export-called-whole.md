# `export` called a damaged export whole

Reports: saved 7.

**How it showed.** A failed job's export lost a file. Exporting again exited with 0 and wrote nothing.

**Cause.** The same checkpoint gave the same folder, and a sealed folder was taken as done.

**Fix.** A folder's name counts the job's ended exports. So a new request writes a fresh folder, which replaces the other once it is whole, while a new leader repeats the same one. That repeat checks the files again, and never unseals them. A review found that the replacement took away the export of a resumed job that had yet to load it. Such a job now reads from the later export of the same checkpoint, and the same `--resume-from` carries on with it.

**Cost.** Exporting the same checkpoint again takes as long as the first time, and ends any lazy reading of the first.

**Test.** `test_exporting_again_replaces_a_damaged_export`, `test_a_resumed_job_loads_the_export_that_has_replaced_its_own`, `a_page_is_imported_from_a_later_export_of_the_same_checkpoint_and_of_no_other` and `a_repeated_export_finds_damage_and_leaves_the_folder_sealed`.
