# The third hung holder of a page stopped all checkpoints

Reports: found in the review of [the bound on copies](new-paused-disks-multiplied-copies.md).

**How it showed.** Three of nine disks hung one after another, while their nodes lived. After the third no checkpoint was saved, although two sound disks held the page that all three had.

**Cause.** A pack with three late holders was waited for without end, and holders that had been replaced long before counted among the three.

**Fix.** The wait ends once one of them is a minute late, if another holder can be read.

**Cost.** Disks that pause together for more than a minute can give a pack more than five copies.

**Test.** `checkpoints_go_on_when_the_first_holders_of_a_page_hang_one_after_another`, in `controller/src/tests/stores.rs`.
