# Bugs of drivers' files that were judged and not fixed

These were known issues. No code was written for any of them, so none is an attempt that failed. Each has a fix left to try, or a reason below.

| Bug | What stands in the way |
|---|---|
| Driver that has not heard | With no leader and no successor's gate, it sees the same as a driver whose cluster is gone for good, which must be able to save its results |
| Late write after a cancelled job | A write to an open descriptor passes no gate. To replace the file as the job ends could lose what the user is writing to it |
| Fence on network file systems | A call that has left the client can be stopped only by the server |
| Log that is held open | Its inode must stay for the script, and the woken task has the same inode |
| Files in caches and packages | Other processes write there at any time, and a rollback would undo their work |
| Rerun from another folder | That no task has opened a file yet does not show that none will. The job would have to fail at the first relative path instead |
