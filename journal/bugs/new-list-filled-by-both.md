# A package's list that both the driver and tasks fill is refused

Reports: new, as *list filled by both*, beside the [fix for lists that go by another name](new-list-by-another-name.md). It is still open.

**How it shows.** A package hands its list to a helper, which adds an object that cannot be pickled. The driver and a kernel both make such objects. The job fails and names the list, although no answer depends on it.

**Cause.** A list is spared if tasks change it by its own name. A helper changes it under the name of an argument, so the driver's items seem to be something that the kernel needs, and the host's list lacks them.

**Tried, and undone.** The stand-in let tasks `append`, and refused all else, if nothing else in the host referred to the package's own list. The known issue's job then ran.
But `type(x) is list` [cannot be refused](new-class-of-a-stand-in.md), and is false. So a task that appended and also asked that, which had been refused, gave a wrong answer with no error.
To spare every list that a task hands to a helper was not tried. It would also spare a list of stages that the helper only runs, and the driver's stages would be left out in silence.

**Test.** `testing/known_issues/driver/list_filled_by_driver_and_tasks.py`, which is expected to fail. `test_a_task_that_adds_to_such_a_list_and_asks_its_type_is_refused` in `python/tests/test_installed.py` keeps the wrong answer out.
