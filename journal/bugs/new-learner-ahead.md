# A joining controller's log could keep the others from ever leading

Reports: *learner ahead*, from [the fourteenth audit](../audits.md#the-fourteenth-audit). Commit c052d20 has the same rule.

**How it showed.** The leader was killed while a controller joined on an empty folder. All three then waited for good to copy the log, although two logs were intact.

**Cause.** A leader sends an entry while it writes it, so a learner can have one that no voter has. Restarted voters took [their floor](../old-disks.md) from the newest of all logs, and elected nobody below it.
The learner reached it, but cannot stand. A voter that has been replaced and still runs could do the same.

**Fix.** A log whose holder is no voter, by that log, raises the floor only to the last entry that it knows to be committed. A promise counts only once a quorum of voters has made it, so the voters' reports and the witnesses bound it.
Such a log still counts for the term, and still names the voters and witnesses to ask. Otherwise two old logs would not hear of a replaced voter's successor.

The first version of this fix dropped the learner's entry also when the witnesses were away. A review then lost a commit that they had recorded: both voters came back on old disks, and the learner had the entry but not the news of its commit.
So while the silent witnesses are enough to have recorded a commit, a restarted controller still waits if a learner is ahead.

**Cost.** That wait ends when those nodes return, or with `--trust-disk`, and `status` says so. It also ends once every silent witness's node is back on an empty folder, since no record is then left to wait for.
That is never before the failure timeout. A first version went on at once, although an old log may not list the nodes that know better, and those may connect last.
This fix also undid a commit that only the learner held, without the news of it. That is [mended](log-20-commit-on-a-learner.md).

**Test.** `a_learner_with_an_entry_that_no_voter_wrote_keeps_nobody_from_leading`, `a_learners_last_entry_is_kept_*`, `a_learner_that_is_ahead_causes_no_wait_*`, `witnesses_on_empty_folders_*` and `voters_wait_for_a_commit_that_only_a_learner_remembers`, in `consensus/src/tests/disks.rs`, and one of a replaced voter in `admission.rs`.
The model check (`sim/tests/sim/commit_rules.rs`) now has a learner, and fails if a member waits for an entry that no voter has written.

## What remains

The wait for witnesses that are away stays open, as *rest of learner ahead*. Voters now copy the learner's entries, so we tried letting them go on after that.
`a_learners_last_entry_is_kept_while_the_witnesses_of_its_commit_are_away` then failed: the voters led from old disks, and began a term again. The attempt was dropped, because these two cases need opposite actions.

1. The leader sends entry e to the learner, and dies before it writes e. The nodes stop. The voters restart on their own disks. Promise 9 says to go on.
2. The learner gets e and stops. The voters commit e and then x, which the witnesses record. The nodes stop. The voters restart on copies from just before e. To go on undoes x.

Every disk in reach is the same in both, and only the absent witnesses know which it is. A wait that has a remedy is the smaller harm.
With no learner ahead, nothing hints at a restore, and controllers that are all up [go on](../witnesses.md#while-the-nodes-are-away).
