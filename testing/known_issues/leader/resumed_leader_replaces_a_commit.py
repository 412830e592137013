"""A leader is resumed from a snapshot of its memory, while a later commit's holder is away."""

from _cargo import judge

judge("a_forgotten_commit_is_not_replaced_while_its_holder_is_away", "a commit was lost")
