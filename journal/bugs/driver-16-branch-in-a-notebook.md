# In a notebook, a branch always made its assignments

Reports: driver 16.

**How it showed.** `with job.when(c): dt = dt / 2` halved `dt` although `c` was false. A script was refused.

**Cause.** IPython compiles each statement alone, so no later reader was seen.

**Fix.** Counting every global as read later would refuse real temporaries. So a name that a branch of a cell has changed, and that this statement does not read again, is replaced by a value that refuses every use, and names the remedy. One that held `None` is refused at once, since `is None` cannot be caught.

**What remains.** That refuses a real temporary too, if its name held `None`. Only a later cell tells the two apart, and accepting both would give a wrong answer.

**Tried and undone.** An outermost branch waited for its condition, and put `None` back unless that held. But a wait ends a block, and the record has blocks. When the cell was run again the name no longer held `None`, so the driver did not wait, and was refused as having diverged. It also turned a tuple that held `None` into `None`.

**Cost.** The error comes at the later use, and the name's old value is gone.

**Test.** `test_a_later_cell_cannot_read_what_a_branch_assigned` in `python/tests/test_branches.py`.
