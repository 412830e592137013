# The disks of one host

**Problem.** `stencil up` kept every stand-in machine in the cluster's folder. So a checkpoint's three copies, the controllers' log and the keys all went with one disk.
Only `status` said so. Such a cluster must still save, since rollbacks, exports and retries need a checkpoint.

| Option | Verdict |
|---|---|
| Save nothing without three disks | A laptop could not roll back |
| Use every writable file system unasked | Not built. A host's other mounts are memory, removable drives, quotas and scratch that is purged. Gigabytes and the cluster's keys would land where nobody looks, and outlive `rm -r lab` |
| Spread only the stores | The copies would outlast a disk, but not the log that names them, nor the key that opens that log |
| Record the named disks in the layout | Built first, in about 100 lines. A folder's own path was then stored in it |
| **Links, in a folder on each named disk** | Kept. It stores nothing new, and any of the folders brings the cluster up |

**Zones choose the holders.** With six machines on three disks, or five on two, the ring alone does not promise a second disk.
So each process is given its folder's device as its zone, whenever the machines' devices differ. That is measured at each start, so a second folder on the same file system, or a part that began afresh elsewhere, claims nothing.

**What remains.** With no `--disks`, there is still one disk; `up`, `status` and `events` say so. A `checkpoint_saved` event counts machines, and not disks.
Partitions and logical volumes of one disk count as several. The loss of a disk was tested by deleting its folder from a cluster that was down, with a tmpfs for the other disks. The operator's steps after losing one of only two were not run.
