"""A link has been mended, but one end now runs for a tenth of the time. Its tests fail, so the other stays out."""

from _cargo import judge

TEST = "a_machine_returns_though_the_other_end_of_its_link_hardly_runs"
judge(TEST, "the job missed the bound", "--test=sim")
