# Another account could plant a node's folder

Reports: safety 1.

**How it showed.** An account that made the Slurm script's folder in `/tmp` first read checkpoints, had the node overwrite a private file, and got `client.access`.

**Cause.** Any folder that existed was accepted.

**Fix.** One rule, in `cli/src/private.rs`, covers every folder of a cluster. It, and each folder and link above it, must belong to the user or to root, and no other account may be able to write to them. Sticky folders above it are allowed, and so is a group with no other member.

**Cost.** A cluster cannot live beneath a folder that a group shares, unless that is sticky. An account that takes a foreseeable name first keeps that node from starting.

**Test.** `test_a_data_folder_that_another_account_prepared_is_refused` and its neighbours in `python/root_tests/test_other_accounts.py`, under umasks 022 and 002; the unit tests of `private.rs`.
