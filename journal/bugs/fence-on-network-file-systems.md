# A woken worker's call can pass a closed gate on a network file system

**How it would show.** [A gate](../undoing-files.md#a-worker-that-wakes) is a link, which the client resolves. So the server gets a call that no longer names it, and a late one changes the replay's file. The bug is open.

**Attempt.** The gate could be a folder that the call itself names, since a server refuses the handle of a removed one. No network file system was at hand.
A descriptor that was opened before the gate's removal stood for the client's handle, on a local disk:

| Late call | Outcome |
|---|---|
| Rewrites or removes a file through today's link | It passes: the replay's file is overwritten, or gone |
| Renames a draft out of the folder, or renames or links a file into it | Stopped |
| Opens a file by `..` from the folder | It passes |

So a folder can fence removals and new files, but no call that opens a file by its name. Every update and every log would have to be a draft that is renamed later, and partitions could no longer share a log or a file.
That is another design of tasks' files, and it could not have been tested on a real server. The product is unchanged.

**Test.** None.
