# A kernel took a package's list that could not be sent for something else

Reports: new.

**How it showed.** After `ocean.logs = [lock]`, a task's `isinstance(ocean.logs, list)` was false, with no error. `match` chose another case, and `callable` was always true.

**Cause.** A host has a stand-in for what cannot be pickled. It refuses any use, but those tests look only at its class.

**Fix.** The driver describes the value's class. The stand-in gives that as its `__class__`, and has its flags for `match`, and only those special methods of it that `callable` and the abstract classes look for. If the class is the script's own, or the host has not exactly one of that name, `isinstance` fails the job and names the variable.
[Appending to such a list](new-list-filled-by-both.md) is refused again.

**Cost.** That refusal also meets a task that only asks whether such an object is a string, say, and was right.

**What remains** (*type of a stand-in*). `type(x)` and `is` call no method, so no object can answer or refuse them. And the stand-in for an attribute of the script's that was not sent is as before.

**Tried, and undone.** A host unbound the variable, so that any look at it failed. That ended the wrong answer of `type`, but also a right job, whose package only passes the list on, as in `self.logs = logs`.
An attribute's stand-in refused to give its `__class__`. That ended the other wrong answer, but also a right job, whose package calls `inspect.getmembers(model, inspect.ismethod)`.
To send the class of every attribute that stays behind was not tried. It needs a guard on each, and Stencil's own walks through a snapshot would take the stand-ins for containers.

**Test.** `test_what_cannot_travel_is_still_of_its_class` and the one after it in `python/tests/test_installed.py`. `driver/type_of_what_was_not_sent` among the known issues has the rest.
