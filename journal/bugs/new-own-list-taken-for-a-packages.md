# A script's own list was taken for a package's of the same name

Reports: none; found in the review of driver 6.

**How it showed.** A script appended to its own `STAGES`. Its kernel was refused for `ocean.STAGES`, which held something that cannot be pickled and had not changed.

**Cause.** A change to a container's items was matched by the container's name alone.

**Fix.** The name counts only if the script imports it, or reads it as an attribute of something other than `self`, or of `self` without ever assigning it: a list may be inherited, and at first its new items were then silently left behind. Otherwise a global of the script must hold that very container.

**Test.** `test_a_scripts_own_list_is_not_taken_for_a_packages_of_the_same_name` and `test_an_item_that_cannot_travel_is_refused_in_an_inherited_list_too`.
