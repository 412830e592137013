# The rule for folders refused ordinary set-ups, and missed a link in a chain

Reports: none; found in the review of safety 1.

**How it showed.** The Slurm script could not start from a group's project folder, and had no setting for another. With umask 002, a folder beneath
a private home was refused, although nobody else could reach it. A link that led to another, which others could replace, was accepted.

**Cause.** The script kept the cluster's keys where it was submitted. The rule judged each folder's mode alone, and saw only a path as it was
written and as it resolved.

**Fix.** The script uses the home folder if the present one is refused. The rule walks the path as the system does, through every link, and
ignores modes beneath a folder that no other account can enter.

**Test.** `test_a_project_folder_that_others_can_write_does_not_hold_the_keys`, under a real Slurm; `a_private_folder_above_keeps_other_writers_out`;
`a_link_that_others_could_replace_is_refused_in_the_middle_of_a_chain`.
