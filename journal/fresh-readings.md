# Readings that stay fresh while a save lasts

## The problem

A store reads each large new copy back [behind its writer](cheap-saves.md#reading-behind-the-writer), and that reading counts for 30 s. Older copies were read again after the last byte had arrived.
That seems to have added 2 to 5 s to the two longest saves on 32 machines, and one slow disk added 52 s on 250. The store also went through its packs in the order of their names, so fresh readings grew too old while it read others.

## The options

| Option | Verdict |
|---|---|
| Let a reading count for longer | Not built. It costs nothing, but widens the window in which rot goes unseen |
| Have each store renew its readings by itself | Not built. A store does not know when a save has ended, and nobody ever asks for the copies of a provisional checkpoint or a repair |
| **The leader says every 2 s that the save is still pending, and stores repeat readings that are 22 s old** | Chosen. It begins 16 s into the proof, so short saves pay nothing |
| **Answer for the fresh copies first** | Chosen. They then cannot lapse behind the others |
| Treat a slow reader as a stalled store | Not built. All its packs would be copied, the saved checkpoint's too, and its next answer would end that |
| Replace a copy as soon as its reading lapses | Not built. Where every disk is slow, every copy would be made twice |
| **Replace a copy that is still unread once its other two holders have finished, and have waited as long again** | Chosen. The other holders are idle then, so they are its sources |

The bound is unchanged: no reading counts that ended over 30 s before the final check. Inherited packs and the record's pages are still read at the end, and the confirmation follows as before.

## What it gains

A test drives the inventory of seven machines with 27 copies each, in virtual time, with repairs that take no time. One disk needs 3 s for a reading and the others 0.1 s. The readings end after 8.6 s, where that disk alone needs 81 s.
With seven slow disks, or with one that is a fifth slower, nothing is copied. The renewal is tested on real files whose readings are aged by hand. We have not timed it on separate machines.

## What it costs

A save of over 22 s reads its oldest copies again, in one stream for each store. A disk that reads more slowly than it is written to cannot keep up, and its copies are then replaced as above.
Those fourth copies stay until their checkpoint goes. A new copy also starts another round of verification, which reads the inherited packs once more.
