"""A capped job whose templates are off is granted a new kind of block at the pace of the old."""

from _cargo import judge

judge(
    "a_capped_job_without_templates_is_granted_one_block_of_a_new_kind",
    "it was granted more than one block",
)
