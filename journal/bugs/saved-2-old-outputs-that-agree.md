# Two outputs of an earlier release's export could still be swapped

Reports: rest of saved 2.

**How it showed.** Two means of different levels had no record yet. The script that resumed them opened them in the other order, and each went on from the other's sums.

**Cause.** [Where nothing told them apart](new-old-outputs-swapped.md), outputs were taken in their order.

**Fix.** The resume is refused if two positions both fit the script, hold different data of one shape, and neither store's files settle it. Only the user knows the order then, and confirms it with `STENCIL_SAME_OUTPUTS=1`.

**Cost.** An unchanged script needs that variable too, once, if the export has no declared state and neither output's last record is on disk.

**Not tried.** The record's fingerprints depend on the order, but are digests of that release's own kernels and of the stores' full paths, so this release cannot compute them.

**Tried, and undone.** An output was taken for its position if that one's mean was ten times nearer than its rival's to the exported field at the output's levels. The unchanged script then resumed rightly, and the swapped one was refused.
Then the two levels of the field were exchanged in the export, as a model would leave them that overturns its column in the last step. The unchanged script was refused, and the swapped one exited with 0, with each mean in the other's store.

**Test.** `test_outputs_from_before_manifests_that_nothing_tells_apart_are_refused`.
