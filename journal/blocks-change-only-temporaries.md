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

COST

## The generated test

GENERATED
