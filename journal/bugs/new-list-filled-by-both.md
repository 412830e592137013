# A package's list that both the driver and tasks fill was refused

Reports: new, as *list filled by both*, beside the [fix for lists that go by another name](new-list-by-another-name.md).

**How it showed.** A package hands its list to a helper, which adds an object that cannot be pickled. The driver and a kernel both made such objects. The job failed and named the list, although no answer depended on it.

**Cause.** A list is spared if tasks change it by its own name. A helper changes it under the name of an argument, so the driver's items seemed to be something that the kernel needs. A host then has a stand-in for the list, which refused any use.

**Fix.** The stand-in lets tasks `append`, and still refuses all else, so no task can see that the driver's items are missing. It does so only if nothing else in the host refers to the package's own list, through which a task could read it unseen.

**Cost.** A host keeps what its tasks have added for as long as it lives, as Python would, since a package may list objects only to keep them alive.

**What remains.** A list with a second name, and a helper that also looks at the list, are still refused (*rest of list filled by both*). To spare those would also spare a list of stages that is run, and the driver's stages would be left out in silence.

**Test.** `test_a_task_may_add_to_such_a_list_through_a_helper` and the two after it in `python/tests/test_installed.py`.
