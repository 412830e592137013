# In a notebook, the driver stays a second ahead

**The problem.** A driver issues up to 8,192 statements beyond those that are committed. In Jupyter a loop of 50 ms steps so returned at once, with seven minutes of work queued.
An interrupt then stopped only the driver's next wait, and the workers went on.

| Option | Why not |
|---|---|
| Cancel the job at an interrupt, as Ctrl-C does in a script | It throws away the state, and people interrupt a cell in order to look at that |
| Drop the statements that are not granted yet | The notebook's variables have already run ahead, so they would no longer describe the fields. It also needs a new command in the log |
| **Do not run so far ahead** | Chosen. It is all in the Python package |

At the end of each iteration the driver waits until it is ahead by no more than two steps, plus as many as were committed in the last second. That window opens by itself as a job gets going.
A cell ends when its work does, so an error shows in the cell that caused it, and the progress bar is just the job's own HTML, updated in place. It needs no widgets and no thread.

What cannot be bounded is a task that never returns, or a loop that ends no iterations. So a second interrupt cancels the job.

**Cost.** Real, on 8 CPUs of a busy host, three runs each in turn (`bench/python/watching_cost.py`). Steps that took 2.8-4.6 ms in a script took 3.2-4.0 ms in a notebook.
Steps of 0.124-0.137 ms took 0.138-0.148, which is 4-13% more.

A value that a cell shows is waited for, or nearly every cell would show "not read yet". Plain `repr` waited too at first. But loggers and debuggers call that unasked,
and a wait cuts the block, so a driver that logged on a timer would have diverged from its record.
