# A package's list that both the driver and tasks fill is refused

Reports: new, as *list filled by both*, beside the [fix for lists that go by another name](new-list-by-another-name.md). It is still open.

**How it shows.** A package hands its list to a helper, which adds an object that cannot be pickled. The driver and a kernel both make such objects. The job fails and names the list, although no answer depends on it.

**Cause.** A list is spared if tasks change it by its own name. A helper changes it under the name of an argument, so the driver's items seem to be something that the kernel needs, and the host's list lacks them.

**No fix has been tried.** To spare every list that a task hands to a helper would also spare a list of stages that the helper only runs. The driver's stages would then be left out in silence, which is worse than a refusal.

**Test.** `testing/known_issues/driver/list_filled_by_driver_and_tasks.py`, which is expected to fail.
