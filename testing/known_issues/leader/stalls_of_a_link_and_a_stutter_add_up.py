"""A link breaks and is mended, and one end then runs for a tenth of the time. The two stalls add up."""

from _cargo import judge

TEST = "a_broken_link_and_then_an_end_that_hardly_runs_together_keep_the_bound"
judge(TEST, "the job missed the bound", "--test=sim")
