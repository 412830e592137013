# Closing a link that was still opening lost the peer's frames

Reports: engine 13.

**How it showed.** A sent eight frames on the connection that B had dialled, and none arrived. In a job that would add a rollback just after another.

**Cause.** B closed its own link before it had read A's answer, and so dropped the socket unread. Its system had acknowledged the records, so A no longer had them.

**Fix.** The opening goes on, and B then says goodbye as on any other connection. The opening keeps the deadline that it had, and like any dial it does not make way for newer handshakes.

**Cost.** A closed link to a peer that does not answer keeps its socket until that deadline.

**Test.** `closing_a_link_that_is_still_opening_spares_the_other_direction`. `a_link_that_is_closed_while_it_opens_leaves_no_connection` shows that the socket is freed, whether or not the peer answers.
