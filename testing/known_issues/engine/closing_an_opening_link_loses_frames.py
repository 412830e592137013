"""A worker that closes a link while it is opening drops what its peer has sent on that connection."""

from _cargo import judge

judge("closing_a_link_that_is_still_opening_spares_the_other_direction", "frames were lost")
