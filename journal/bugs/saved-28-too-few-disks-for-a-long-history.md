# A job that uploads much, on too few disks, must wait now or risk a wait later (open)

Reports: provisional holders, rest of saved 28.

**How it shows.** A job has saved on three machines. With one left, its driver is held after 1 GiB of uploads. With two it goes on, but if both are then lost, it waits although the third is back with the saved checkpoint.

**Cause.** To go on from the saved checkpoint takes every statement since. The controllers keep 1 GiB of those, and then [drop those before a provisional checkpoint](../falling-back.md).

**Why no rule serves both.** Let a job add each step's upload to a large field, and let the uploads be random bytes. Some of its three disks are away, and it has uploaded as much as the controllers and the driver can keep.

- In one run the others stay away for good. A majority of controllers, enough workers and a copy of each partition are up, so [promise 9](../../docs/promises.md#9-jobs-progress-with-no-operator) says that the job takes more uploads.
- In the other, the machines that are up are destroyed a little later, and the others return. The same promise says that it goes on from the saved checkpoint, so it must have taken no more.

The runs are alike until the choice is made. If the job goes on, neither the uploads nor their sum fit anywhere but on the machines that the second run destroys.
Two sets of uploads then leave the same bytes in all that survives, and need different answers. More room, such as a file of the driver's, moves the limit and does not end it.
Only the script can make those uploads again, and it takes an operator to run one again that was not submitted. We go on with two disks, and wait with one, since one loss is far likelier than two.

**Tried.** We let the controllers keep the whole history of a job that has saved, in place of any hold or provisional checkpoint. Both cases then held.
But after 1.6 GiB of uploads the controller's peak memory had grown from 0.1 GB to 4.5 GB, with no bound. That breaks [the limit on a driver's statements](../../docs/threat-model.md), and one job's lost disk would in time kill the controllers of all, so we undid it.
Going on with one disk [was tried earlier](new-long-history-rested-on-one-machine.md), and stranded the saved checkpoint.

**Weighed again,** once a fix was allowed to cost availability. To hold the driver until a third disk is back ends this case, and the one with changed files. But that is [an earlier bug](saved-28-uploads-with-two-machines.md), and it protects nothing that was called saved:
the saved checkpoint is whole in both designs. It would trade a wait after the loss of three machines for a wait after the loss of one.

**Not tried.** The cluster could export and resume a submitted job by itself, and so spare the operator in that case. That takes back committed iterations under one name, against promise 3, and needs a folder that all machines reach.

**Test.** `leader/both_provisional_holders_are_lost` and `leader/one_machine_left_holds_an_uploading_job` among the known issues.
