# Stores can fill a small disk that controllers share (open)

Found by running an earlier tester's script again, on a busy host.

**How it showed.** Under `stencil up` on a disk of 260 MB, a checkpoint of 64 MiB left no byte free, and two controllers stopped with "No space left on device". It happened in both runs on later builds, and not in one on 82057b98, whose store has the same code.

**Cause.** By reading: a store keeps an eighth of the disk free, up to 256 MiB. But each writer looks at the free space by itself, and counts none of the blocks that others have on their way.

**Fix.** None was built. It depends on a race, so no test shows it.
