# Blocks change only temporaries

## The problem

Python runs the body of `job.repeat` or `job.when` once, and the workers repeat or skip what it issued. That is
right only if no round depends on Python state that an earlier one changed. Until 2c8e4fa, a reader of bytecode
guessed whether the block read what it wrote. Two scripts showed that a wrong guess is silent: one read the last
round's row through a function, and one looked for the last round's result with `in`.

## Options

The figures in this table come from earlier prototypes, run on 97 bodies against a real Python loop. Of those, 32
were sound.

| Option | Wrong | Sound bodies accepted | Why not, or why |
|---|---|---|---|
| Guess from bytecode | 2 | 30 | Each new way of reading needs a case, and each Python new opcodes |
| Run a `with` block twice, by a debugger's jump | 0 | 29 | From 3.12 the jump sets unbound locals to `None`, and it competes with debuggers and coverage |
| Run twice, and compare only the statements | not built | | It misses a counter that first matters in round three |
| `with` may change only temporaries | 0 | 7 | Too strict alone |
| That, and `for loop in job.repeat(n):`, which runs twice | 0 | 30 | Chosen: the refusal has a remedy of one line |

A temporary is a name that the block's syntax tree assigns before any read, and that no function which it reaches
names. All else is compared in a table of objects, so reading code can only cause a refusal.

## What failed on the way

- A function's globals were first taken from cloudpickle, which reads bytecode. They are now all the names of its
  code, less those that its source has only as attributes. That at first refused a temporary that was named like a
  field of a dataclass, whose generated methods have no source. The generated test found it at seed 0.
- Every assignment expression was taken to be optional, which refused `(x := job.variable(1))`. Only one under
  `and`, `or`, a conditional or a comprehension is now.
- The serial run of `--check` calls a block's kernels after the block has ended. It first gave them deep copies of
  what they had captured. Scratch that referred to a captured object then kept one copy, and a sound script was
  called a breach. The objects now get their earlier contents back in place, and a fingerprint proves that all have.

## The cost

This is the driver's CPU time for a block of two launches, in ms: the median of five batches of 20, and their range.
The machine was heavily loaded.

| The block reaches | `with`, 2c8e4fa | `with` | `for` |
|---|---|---|---|
| A few objects | 0.49 (0.40 to 0.59) | 0.57 (0.46 to 1.31) | 0.81 (0.73 to 1.12) |
| An array of 80 MB too | 1.08 (0.96 to 1.23) | 1.10 (1.06 to 1.20) | 1.49 (1.25 to 2.14) |
| 2,000 small objects too | 0.70 (0.66 to 0.92) | 43 (38 to 54) | 60 (57 to 71) |

So each object costs about 20 µs, whether or not the block reads it. That is the price of not guessing which it
reads. A block was at first tabled three times, which took 0.91 ms for the first row, and 74 ms with both the array
and the objects. The first table is now made again only if it has left out part of a module. Keeping a table under
guards was not built: it would help only while nothing that the block reaches changes between steps.

## The generated test

Of 2,000 generated blocks, `with` gave plain Python's answer for 1,057 and `for` for 1,178. The rest were refused,
and none was wrong. Two bugs were planted. Taking every assigned name for a temporary failed at seed 33. Comparing
nothing at a `break_if` passed the default 150 seeds, and first failed at seed 553, so a written test in
`test_branches.py` guards that.
