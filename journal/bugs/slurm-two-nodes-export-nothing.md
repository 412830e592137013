# With fewer than three nodes, the time limit lost all work

**Found by** an independent tester (a model), on Slurm and unattended runs.

**How it showed.** `cannot export sea: the job has no saved checkpoint`, and the stores were deleted. With three nodes of which one was lost, iteration 20 was exported of 176.

**Cause.** An export ordered no checkpoint unless three machines were up. The batch script took a job with no saved checkpoint for one with no work.

**Fix.** An export takes a provisional checkpoint, since it is itself the lasting copy. If an export fails, the script keeps the stores unless the answer says that there is no checkpoint.

An independent tester (a model) then found that periodic exports stopped after the first, since they waited for a newer checkpoint. They now ask for one.

**Test.** `periodic_exports_go_on_with_two_machines` in the controller, and `test_one_or_two_nodes_export_at_the_time_limit` in `deploy/slurm/test.sh`.
