# `export` called a damaged export whole

Reports: saved 7.

**How it showed.** A failed job's export lost a file. Exporting again exited with 0 and wrote nothing.

**Cause.** The same checkpoint gave the same folder, and a sealed folder was taken as done.

**Fix.** A folder's name counts the job's ended exports. So a new request writes a fresh folder, which replaces the other once it is whole, while a new leader repeats the same one. That repeat checks the files again, and never unseals them.

**Cost.** Exporting the same checkpoint again takes as long as the first time, and ends any lazy reading of the first.

**Test.** `test_exporting_again_replaces_a_damaged_export` and `a_repeated_export_finds_damage_and_leaves_the_folder_sealed`.
