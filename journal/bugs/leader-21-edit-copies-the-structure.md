# An edit copied the whole structure while a planner or a snapshot shared it

Reports: leader 21.

**How it showed.** Adding one edge to a job of 240,000 partitions took 30 ms, and not 0.02 ms, once for each plan or snapshot.

**Cause.** The structure was shared, and so copied on a write, as a whole.

**Fix.** Its links are shared in pages of 256 partitions, and its partitions, sets and hints each by themselves. That edit now takes 0.2 ms, and 0.05 ms with 2,400 partitions.

**Cost.** One more lookup for a partition's links in a graph. The log and wire formats change, and exports do not.
An edit that adds or removes a partition still copies the set of partitions (*rest of leader 21*). Pages for that set were tried, in six crates, and dropped.
With a planner, such an edit then took 0.02, 0.04 and 0.28 ms for 2,400, 24,000 and 240,000 partitions, on a busy host. That is less, but still grows with the job, since the tables of pages are copied, and the known issue's test still failed.
Trees of pages, for the links too, should end that. They were not tried, since they are no small change and lengthen every lookup.

**Test.** `an_edit_of_a_clone_copies_only_the_links_near_it`, in `model/src/structure.rs`.
