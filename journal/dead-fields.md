# Leaving dead fields out of checkpoints

Looking ahead has since been [removed](#looking-ahead-is-gone). Scratch fields stay.

A checkpoint wrote every field that had changed since the last one. In a real model most of those are work space:
the ocean example changes nine fields in each step, and only three carry anything into the next.

## What makes it hard

Whether a field is dead depends on the future, and a job's future can be taken back. The controller usually holds the
statements beyond a checkpoint, and a rollback replays those. But `stencil retry` drops whatever was not committed, and a
script that is resumed from an export may do anything at all.

## Options

| Option | Verdict |
|---|---|
| Infer it from the last iteration's template | A bet. One fetch in a thousand steps would read zeros after a rollback |
| Trust a declaration, and leave the contents undefined | The answer would depend on whether a rollback happened |
| Zero scratch fields on the workers at each iteration's end | Safe, but it needs a new order, and it hides the mistake of expecting the contents to last |
| **Refuse to read a scratch field before it is overwritten** | Chosen. The client knows this at each call, so it holds for every future, exports included, and workers need no change |
| Look ahead in the history, and acknowledge as usual | Wrong after a retry, and in an export |
| **Look ahead, and make the checkpoint depend on those statements** | Chosen for `out()`. It alone finds the dead half of a double buffer, which is live in every other iteration |

The options that were not chosen were argued through, and not built.

An output is zeroed before its kernel runs. That costs a pass over the tile, and buys the property that a kernel which
skips some cells, as the ocean's does on land, gives the same bits with and without a rollback.

A checkpoint that looks ahead is acknowledged only when the overwriting launch is committed, and is exported [only if no other can be saved](hunt-native-restart.md#exports-that-lack-a-field). Three
cases needed care.

- **The cap on lost work holds commits back until a checkpoint is saved,** and such a checkpoint waits for a commit. Letting the
  acknowledgement commit the extra statements would break the cap whenever an iteration is long. So the checkpoint is dropped, and the next
  eight do not look ahead.
- **Just after a rollback the workers lack the field too.** A checkpoint there would look complete, and hold zeros. It inherits the dependence.
- **A field that was left out stays marked as written,** and its old packs are let go. Keeping them would have been safe, but every restore would have read them.

## What it saves

The ocean example at half a degree, real, on one host, with a checkpoint every second. All three runs gave the same digest. Five of its fourteen fields
are constant, and are written only once.

| Declared | Checkpoints | Size | Fields written each time |
|---|---|---|---|
| Nothing | 14, after one during set-up | 23.8 MB | 9 (15.3 MB) |
| `out()` alone | 10 | 13.6 MB | 3 (5.1 MB) |
| | 3, that found no overwrite ahead of them | 23.8 MB | 9 |
| Scratch fields too | 14 | 13.6 MB | 3 (5.1 MB) |

The example's driver waits for the clock once in ten steps, which leaves some checkpoints with nothing to look ahead to. Scratch fields do not need that.

## Checks

The simulator has a range of seeds whose random programs have scratch fields and outputs, some in only some iterations. Its witness compares
the inputs of every task with the reference run's. When we made the look-ahead forget that `write()` and halos read a field, 6 of its 400 seeds failed.
A test stopped a worker between the checkpoint and the launch.

## What it misses

A driver that waits for a value in every step has issued nothing beyond the checkpoint, which then usually falls inside an
iteration. Such a job saves its scratch fields and its outputs as before. Cutting checkpoints only at iteration ends would fix the first half.

## Looking ahead is gone

It was to stay only if it shortened a real model's saves. The table above shows that it does not: with scratch fields declared, the ocean example saves the same three fields without it.
The one case that it alone covers is the dead half of a double buffer, where it halves the bytes ([93 MB a machine against 155](striped-checkpoints.md#looking-ahead-for-dead-fields-stays), never timed).
Even there it was off with periodic exports, and for a job that its cap holds back, which is the job whose saves cost most.

Its price was spread widely. A checkpoint depended on later statements, so it could be dropped on healthy disks, and tight caps reported `checkpoint_failed` for nothing. An export could lack a
field that was not scratch, so the history, the protocol and the client each tracked which fields were still undefined. Now a resumed script is simply refused if it stops declaring such a field as scratch.
The parent of the commit "Stop looking ahead for dead fields" has the code.
