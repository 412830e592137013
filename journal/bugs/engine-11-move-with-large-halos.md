# Moving a partition with over 1 GiB of halos cost a rollback

Reports: engine 11.

**How it showed.** A hub had read 12 lists of 90 MiB. Moving it broke a healthy link, rolled the job back and quarantined the destination.

**Cause.** All the halos that a partition held went in the move's closing frame, which passed the limit for a frame.

**Fix.** The closing frame takes 256 KiB of halos. The others travel in pieces as fields do, at the pace of the link, and their lengths are checked on arrival.
Stale halos still travel too, so a partition arrives exactly as it left.

**Cost.** The wire format changed, by a byte for each piece and for each halo of a moving partition.

**Test.** `no_frame_of_a_move_grows_with_the_bytes_of_its_halos`, which also repeats and loses pieces.
