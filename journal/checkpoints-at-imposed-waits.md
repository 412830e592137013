# No ordinary checkpoint at a wait that the script did not make

## The problem

Two Slurm tests failed now and then. Their model makes a NaN in step 30, is retried, fails again and
is exported. The mended script was then refused: the export lay "inside that iteration".

A driver waits for the first launch of each kernel that can use files, and a new driver does so again.
That cuts a block between `job.launch(advance)` and `float(u.sum())`. A checkpoint that fell due during
the wait was ordered at that cut, and was saved before the sum had failed the job. A test with a sleep
between the two lines shows it in every run (`test_no_checkpoint_comes_between_a_first_launch…`).

## The wrong guess

The refusal looked like the bug, and the first plan was to let an edited script match such a cut by
counting its launches. But that checkpoint held the NaN, and had replaced the last sound one. To accept
the script would only have hidden the loss.

Counting is unsound too. A script that now takes two half steps where it took one would have the first
of them counted as done, and would run one and a half.

## The options

| Option | Outcome |
|---|---|
| The leader skips its turn while the job rests at such a cut | It races: the driver's next block can be logged between the decision and the checkpoint. A job that writes a file in each step rests there nearly always, and would never save |
| The leader holds back the driver's statements | A replay has them all already, and its grants end anywhere |
| Put off every checkpoint to the end of an iteration | Not built. A long iteration needs checkpoints inside it, and the script's own waits are places that it can find again |
| **The state machine keeps the order until the sequencer has left those cuts** | Chosen (`state/job/attempt/deferral.rs`) |

A checkpoint that something waits for is never put off: one for files, an export, a suspension, or a
job that its cap holds back. Nor is any put off for over ten seconds after the job has got to the place,
since a notebook may rest there for good. An export from such a checkpoint needs a script whose launches in
that part of the iteration have the same arguments.
