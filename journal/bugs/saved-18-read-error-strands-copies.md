# A short read error stranded a whole checkpoint

Reports: saved 18.

**How it showed.** The stores' file system gave EIO for 4 s. A suspended job then waited for three machines that were up and had whole copies, until their nodes were restarted.

**Cause.** A copy that could not be read was taken off its store's list, and only a start looked at the folder again.

**Fix.** The scrubber lists the folder, reads each unlisted copy whole, and reports those that are sound. It does so every 2 s, and rests for up to 30 s after a search that took long.

**Cost.** A copy with a lasting read error is tried again at each search, until a repair replaces it.

**Test.** `a_copy_that_could_not_be_read_for_a_while_is_found_again_if_it_is_sound`, in `checkpoint/tests/checkpoint/store.rs`.
