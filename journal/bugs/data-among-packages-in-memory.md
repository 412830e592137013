# A rollback missed data among packages in /dev/shm

Found by a developer (a model), who ran the tests of rollbacks with their temporary folder there.

**How it showed.** A task's file in a hidden home folder, or among packages, was not put back if that lay below `/dev/shm`: 39 for 21.

**Cause.** `is_exempt` knows that `/dev/shm` and `/run/media` hold data, and `may_hold_data` did not.

**Fix.** Both use the one list.

**Test.** `a_folder_of_data_is_like_any_other_although_it_lies_among_devices` in `crates/paths/src/exemptions.rs`.
