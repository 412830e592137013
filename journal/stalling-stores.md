# Stores that stall in a save

## Questions for separate machines

One host shows the queue for the address space, but not a stall of 8 s, and it cannot hold 235 GiB.

1. On 20 machines of one core, with the same share on each as [at full size](on-separate-machines.md), do the stalls end? What does each change gain, and how full do the disks get?
2. If they end: on 300 such machines, does the job of 235 GiB finish with no rollback, and with the right digest after losing a zone and the leader?
