# A request that no node had recorded was accepted, and then lost

**Found by** a review of the promises (a model). It had been filed as a limit.

**How it showed.** A job was submitted while every node was down. Two controllers were restored from backups, and the job was gone. Controllers that all restarted on old copies with no witness in reach showed earlier iterations.

**Cause.** After the failure timeout, commits and restarts did without the witnesses altogether.

**Fix.** [Nothing is confirmed until a node has it](../confirming-with-a-witness.md), and restarted controllers wait for a witness. That page has the costs, and the case that remains.

**Test.** The first two in `cli/tests/cluster/lost_commits.rs`, and in `consensus/src/tests/lost_commits.rs`. The script that first showed it now stops at its submission, which is refused.
