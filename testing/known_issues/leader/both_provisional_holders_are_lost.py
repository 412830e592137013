"""A job saves on three machines, and uploads more than its history may hold while one is away.
The other two are then lost, and the third returns with the saved checkpoint."""

from _cargo import judge

TEST = "a_job_that_uploads_much_outlives_both_provisional_holders"
judge(TEST, "the job did not go on")
