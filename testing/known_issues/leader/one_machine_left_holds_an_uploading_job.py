"""A job saves on three machines, loses two, and uploads more than its history may hold."""

from _cargo import judge

TEST = "a_job_that_uploads_much_goes_on_with_one_machine"
judge(TEST, "the job did not go on")
