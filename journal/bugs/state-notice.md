# A resume said that an unchanged kernel differs

Reports: state notice.

**How it showed.** A kernel captured a part of the `State` that changes. The resumed script was told that it "has other code, or captures other data".

**Cause.** A kernel is declared as its first image, with the places of the words that have changed since, which travel as parameters. A driver that had skipped steps began with a later image.

**Fix.** A restart point holds those places, and the first image's words there. The next driver puts them into its own first image, and so declares the same kernel unless another word differs. Launches carry the true words for those places, so no result depends on this.

**What remains.** A word that first changes after the restart point, or an image of a new length, declares another kernel, which looks like an edit. That is *rest of state notice*. Only the last 32 images are described, and none in earlier exports.

**Cost.** A restart point grows by about 14 bytes for each such word, of which an image has at most 600. This notice no longer reports an edit that alters only words which the loop was changing anyway.

**Test.** `test_a_resume_tells_an_edit_from_a_change_in_the_state` in `python/tests/test_restart.py`.
