# A worker with wide halos grew from save to save

**Found by** CI, where `test_wide_halos_and_a_save_together_keep_the_bound` saw 831 MiB against a bound of 825. It had passed on our host.

**How it showed.** Over 16 to 24 saves instead of the test's six, the peak kept rising: to 778 and 826 MiB on two busy cores. So the test had been passing by stopping early.

**Cause.** There were two. Such a worker [pauses until half of its state is sent](memory-for-halos.md), so that only the other half is copied. A field keeps its second buffer for the next save.
Since [saves go in pieces](../saves-in-pieces.md), the half differs from save to save, and the kept buffers added up. And the allocator keeps freed memory for a second, which is the length of a save here.

**Fix.** While its halos exceed their allowance, a worker frees those buffers at each checkpoint, and has the allocator give memory back at once, as it does during a move.

| On a host with a load of about 60 | Peak, MiB |
|---|---|
| Freeing the buffers alone, on two cores | 733, 740 |
| The same on any core, which looked like a cure until we ran this | 816, 853, 869, 874, 908 |
| With the allocator's part from the first checkpoint on | 742 to 810, in ten runs |
| **With that part from the first exchange on** | 715 to 763, in eight runs of ten saves |

The start matters since a delayed release frees only whole huge pages, so scraps from before stay for good. We first guessed that the switch strands what is waiting to be released; forcing that out gave 763 to 800.
A step took 205 and 212 ms of CPU with the allocator's part, and 180 and 218 without it.

**Test.** That test, unchanged, and `a_second_copy_lasts_only_while_there_is_room_for_it`.
