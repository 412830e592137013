"""All three copies of one page of a long record rot, and the next checkpoint is still saved."""

from _cargo import judge

TEST = "no_checkpoint_is_saved_while_every_copy_of_a_page_is_rotten"
judge(TEST, "a page had no sound copy")
