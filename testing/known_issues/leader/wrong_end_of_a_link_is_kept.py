"""A link stays broken, and the end that has the job then runs for a tenth of the time. The other stays out."""

from _cargo import judge

TEST = "a_job_leaves_the_end_of_a_broken_link_that_stutters_for_the_other"
judge(TEST, "the job missed the bound", "--test=sim")
