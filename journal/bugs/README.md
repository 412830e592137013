# Bugs

One file for each bug that was fixed after commit c052d20: how it showed, its cause, its fix, what that cost, and its test. Bugs whose fix failed have one too, which says what was tried.
The first column has the name under which each was reported. [The known issues](../../docs/known-issues.md) are those still open, under names that describe them.

These files describe the code up to commit 2c8e4fa. Most of the fixes for capture, loops, state and files were guesses, which [later rules replaced](../README.md#comparing-in-place-of-guessing).
So a case that a file says remains may have ended, and a script that it names in `testing/known_issues` may now be a test in `python/tests`. That commit has all the scripts.

| Reports | Bug |
|---|---|
| audit 1 | [A checkpoint's copies were never all sound at once](audit-1-copies-never-sound-at-once.md) |
| compiled 1, compiled 11 | [With an installed Numba kernel, a lost worker changed the answer](compiled-1-frozen-package-variable.md) |
| compiled 2 | [From Python 3.12, a comprehension hid a carried variable](compiled-2-comprehension-hides-a-variable.md) |
| compiled 3 | [A rebuilt f2py module was ignored, or mixed with the old one](compiled-3-rebuilt-module-is-ignored.md) |
| compiled 4 | [Fortran variables that a helper module set stayed behind](compiled-4-fortran-settings-stay-behind.md) |
| compiled 5 | [A name for a Fortran module's array arrived as a copy](compiled-5-fortran-array-copied.md) |
| compiled 6 | [Most changes to what Numba or JAX had frozen were not refused](compiled-6-frozen-values-change.md) |
| compiled 7 | [Numba's object mode read the host's globals](compiled-7-object-mode-globals.md) |
| compiled 8 | [`repeat` accepted a change to an f2py variable](compiled-8-fortran-change-in-repeat.md) |
| compiled 9 | [OpenMP was not held to one thread](compiled-9-openmp-teams.md) |
| compiled 10 | [An unchanged Numba script was refused when it was run again](compiled-10-numba-rerun-refused.md) |
| compiled 12 | [A jitclass failed the job](compiled-12-jitclass-fails.md) |
| compiled 13 | [A `NewType` or a `type` alias in an annotation failed the job](compiled-13-own-types.md) |
| compiled 14 | [Ordinary `@vectorize` functions were refused for false reasons](compiled-14-vectorize-refused.md) |
| compiled 15 | [`--debug` was ignored on a running job](compiled-15-debug-ignored.md) |
| compiled 16 | [The documents made false or stale statements](compiled-16-false-statements.md) |
| driver 1 | [Forked drivers shared one job, and their answers mixed](driver-1-forked-drivers.md) |
| rest of driver 2, rewritten set-up file | [A repeated set-up call read a file that had changed](driver-2-set-up-reads-a-changed-file.md) |
| rest of driver 2 | [A rerun reset an input before it opened its job](driver-2-rerun-resets-an-input.md) |
| rest of driver 2 | [A rerun reset an input, and skipped the step that had changed it](driver-2-skipped-step-changed-a-file.md) |
| driver 2, leader 1 | [Input files were read again after they had changed](driver-2-input-files-read-again.md) |
| full disks | [A wait for input files does not return while every disk is full](new-wait-with-full-disks.md) |
| driver 3 | [What only a declared model's methods reached was lost at a restart](driver-3-methods-of-a-declared-model.md) |
| driver 4 | [A resumed job ran the old library](driver-4-resume-runs-the-old-library.md) |
| driver 5 | [A set-up call reset what the kernel had captured](driver-5-set-up-resets-captured-state.md) |
| rest of driver 6 | [Some choices in an installed package did not reach the workers](driver-6-choices-and-registries.md) |
| driver 6 | [Variables that a script set in an installed package did not travel](driver-6-package-variables-stay-behind.md) |
| rest of driver 7 | [A rerun missed a small change to large forcing, or to one of many cached calls](driver-7-large-and-many-inputs.md) |
| driver 7 | [A rerun with another forcing file was accepted, and mixed two runs](driver-7-rerun-mixes-two-forcings.md) |
| rest of driver 8 | [An earlier release's export of an unnamed later job went to the first](driver-8-old-unnamed-sweep.md) |
| driver 8 | [The export of a script's second job went to its first](driver-8-sweep-resumes-wrong-job.md) |
| driver 9 | [A cache that the driver cleared stayed filled on the workers](driver-9-cleared-cache.md) |
| driver 10 | [Workers went on reading a file that was replaced](driver-10-replaced-file-not-seen.md) |
| driver 12 | [A script that exited with an error finished its job, and lost its checkpoint](driver-12-exit-finishes-the-job.md) |
| driver 13 | [The check of undeclared variables missed ordinary kinds](driver-13-undeclared-variables-missed.md) |
| driver 14 | [Declared state came back incomplete](driver-14-state-restored-in-part.md) |
| driver 15 | [`repeat` accepted blocks that carry a Python value](driver-15-repeat-accepts-carried-values.md) |
| driver 16 | [In a notebook, a branch always made its assignments](driver-16-branch-in-a-notebook.md) |
| driver 17 | [The driver read files that its kernels had not yet written](driver-17-files-read-too-early.md) |
| driver 18 | [Some views of a work array arrived as copies](driver-18-views-of-scratch.md) |
| driver 20 | [A cached load between two launches made a resume repeat one](driver-20-resume-repeats-a-launch.md) |
| driver 21 | [`stencil.build` ran old code from its cache](driver-21-stale-objects.md) |
| driver 22 | [Some captured objects changed on the way](driver-22-objects-change-on-the-way.md) |
| driver 23 | [`--check` missed kernels that share scratch inside a block](driver-23-check-misses-scratch-in-a-block.md) |
| driver 25 | [A process pool made the end of a job hang](driver-25-pool-hangs-the-end.md) |
| driver 27 | [An export was refused for a comment, a folder or a print](driver-27-blocks-end-elsewhere.md) |
| driver 28 | [A kernel with `scipy.stats.norm` makes a rerun diverge (still open)](driver-28-global-generator.md) |
| driver 29 | [A library differed from build to build, so its job refused the next driver](driver-29-library-differs-by-build.md) |
| driver 31 | [A rerun was refused for a view or a masked array in its state](driver-31-restored-views.md) |
| restored view | [A restored view was no longer tied to its array](restored-view.md) |
| exchanged arrays | [A driver that skipped steps took one array for another](new-exchanged-arrays.md) |
| shifting name | [A variable meant an equal array in the next driver](new-shifting-name.md) |
| rest of exchanged arrays | [The items of a declared list got each other's contents](new-declared-order.md) |
| withheld points | [Ordinary loops made no restart points](new-withheld-points.md) |
| unseen sharing, ties after an edit | [Some sharing was neither restored nor seen](new-unseen-sharing.md) |
| wait in a large step | [A resume took an added wait for a cut, and applied a launch twice](new-wait-taken-for-a-cut.md) |
| state notice | [A resume says that an unchanged kernel differs (fix undone)](state-notice.md) |
| driver 32 | [A rerun with a wrong argument failed the job](driver-32-wrong-argument-fails-the-job.md) |
| driver 33 | [A rerun's refusal did not mention the login or the folder](driver-33-refusal-names-no-cause.md) |
| driver 34 | [A forked child that used its parent's job hung](driver-34-forked-child-hangs.md) |
| driver 35 | [Two open jobs of one script waited for each other](driver-35-two-open-jobs.md) |
| driver 36 | [Resizing a captured array crashed the driver](driver-36-resized-array.md) |
| driver 37 | [An interrupted upload was half applied](driver-37-interrupted-upload.md) |
| driver 39 | [`value ** 0.5` and `value ** 2` differed from Python's in the last bit](driver-39-powers-differ-from-python.md) |
| engine 1 | [A fused task showed land through `halo` on a grid with one axis](engine-1-land-across-bands.md) |
| engine 2, engine 5 | [A worker with output, or with lists that move, grew to many times its state](engine-2-memory-of-messages.md) |
| rest of engine 3 | [A killed worker lost what libraries had buffered](engine-3-buffers-of-libraries.md) |
| rest of engine 3 | [Copies of NetCDF overwrite each other's records (still open)](engine-3-copies-of-netcdf.md) |
| rest of engine 3 | [A resumed job empties a file that had stayed open (still open)](engine-3-resume-empties-a-file.md) |
| engine 3 | [What kernels wrote to files that they kept open was lost](engine-3-open-files-not-flushed.md) |
| engine 4 | [Audits leaked a library's allocations twice for each kernel](engine-4-audits-leak-tables.md) |
| engine 6 | [A counted loop over a subset locked up the other workers](engine-6-loop-holds-the-lock.md) |
| engine 7 | [A fused task did not find NaN in `padded` margins](engine-7-padded-margins-in-bands.md) |
| engine 8 | [A fused task was killed as stuck](engine-8-fused-task-killed.md) |
| engine 9 | [A crash in a fused task was miscounted and misplaced](engine-9-crash-in-a-fused-task.md) |
| engine 10 | [A set-up call that set only thread-local variables was repeated](engine-10-set-up-with-thread-locals.md) |
| engine 11 | [Moving a partition with over 1 GiB of halos cost a rollback](engine-11-move-with-large-halos.md) |
| engine 12 | [An audit repeated its writes to a large file](engine-12-audit-writes-to-large-files.md) |
| engine 13 | [Closing a link that was still opening lost the peer's frames](engine-13-closing-an-opening-link.md) |
| first mean | [The first mean after a resume claimed a longer time than it covered](saved-2-first-mean.md) |
| grids 1, grids 2 | [Reductions guessed from the shape of their terms where land and shared faces lie](grids-1-terms-guessed-from-shape.md) |
| rest of grids 2 | [Transposed terms were masked like the cells of a square tile](grids-2-transposed-terms.md) |
| grids 3, grids 4 | [Labelled arrays were loaded upside down, or half a world out of place](grids-3-flipped-and-shifted-input.md) |
| rest of grids 6 | [`--check` missed land in the minimum of a field with halos or faces](grids-6-land-with-halos.md) |
| grids 6 | [`--check` passed kernels whose minimum came from land](grids-6-check-misses-land.md) |
| grids 7 | [A resume on the same tiles undid an edited mask](grids-7-resume-with-edited-mask.md) |
| grids 9 | [Data was lost around tiles that were added or removed](grids-9-edited-tiles-lose-data.md) |
| grids 11 | [`noise` gave a periodic face two values](grids-11-noise-on-periodic-face.md) |
| grids 12 | [A refused call changed the grid](grids-12-refused-call-changes-grid.md) |
| grids 14, rest of grids 15 | [A resume ignored the names and directions of axes](grids-14-resume-ignores-axes.md) |
| grids 15 | [An export swapped the names of a grid's axes](grids-15-export-swaps-names.md) |
| grids 16 | [`read(at=)` took a level for the record](grids-16-level-for-record.md) |
| grids 17 | [`read` missed some coordinates](grids-17-read-misses-coordinates.md) |
| grids 18 | [An added tile stayed land on a grid with ghost cells](grids-18-added-tile-stays-land.md) |
| grids 19 | [A field that was never written kept the set-up's values on a resume](grids-19-set-up-outlives-zeros.md) |
| grids 20 | [An empty last axis panicked on a fold](grids-20-empty-axis-on-fold.md) |
| hangs 1, hangs 4, grids 13, driver 24 | [A closed Python host was started again without end](hangs-1-closed-host-starts-again.md) |
| hangs 2, hangs 3, leader 6 | [A task that stuck just after a rollback was never restarted](hangs-2-stuck-after-a-rollback.md) |
| rest of hangs 2 | [After every worker was replaced, a stuck task took ten minutes](hangs-2-histories-lost-with-the-workers.md) |
| rest of hangs 3 | [A slow set-up delays the restart of a task that sticks just after a rollback](hangs-3-stuck-after-a-slow-set-up.md) (open) |
| hangs 5 | [Three kills from outside failed a Python job](hangs-5-three-kills-fail-a-job.md) |
| hangs 6, leader 17 | [Tasks that stuck on two workers took five minutes](hangs-6-stuck-on-several-workers.md) |
| rest of leader 17 | [Tasks that stick on most workers take five minutes](leader-17-stuck-on-most-workers.md) (open) |
| hangs 7, leader 16 | [A task that stuck in its first launch waited for an operator](hangs-7-stuck-in-a-first-launch.md) |
| rest of leader 16 | [A task that sticks in its kernel's second launch takes ten minutes](leader-16-stuck-in-a-second-launch.md) (open) |
| hangs 8 | [A cluster waits after losing a controller with most witnesses (open)](hangs-8-controller-lost-with-witnesses.md) |
| killed script | [A submitted script that was killed after its job never wrote its results](log-10-script-killed-after-its-job.md) |
| leader 2 | [A join to a job of many unlinked partitions stalled the cluster](leader-2-join-stalls-the-cluster.md) |
| leader 3 | [A machine that had been undrained was never quarantined again](leader-3-undrained-machine-stays-in.md) |
| leader 4 | [Placement gave workers more than their memory](leader-4-placement-ignores-memory.md) |
| leader 5 | [A pause of one machine failed a queued job](leader-5-pause-fails-a-queued-job.md) |
| leader 7 | [A dead machine on probation kept others from being quarantined](leader-7-dead-machine-fills-quarantine.md) |
| leader 8 | [A job that had shrunk could not be woken or retried](leader-8-shrunk-job-cannot-be-woken.md) |
| leader 9 | [After a failover, a rollback overfilled the workers that were left](leader-9-rollback-overfills-workers.md) |
| leader 10 | [The balancer's planners were quadratic, and piled up](leader-10-planners-pile-up.md) |
| leader 11 | [A machine that was drained and removed could stop checkpoints for good](leader-11-removed-machine-blocks-quarantine.md) |
| leader 12 | [A store behind a firewall that rejects could stop checkpoints](leader-12-rejecting-firewall.md) |
| leader 13 | [Two jobs that each lacked a worker waited for each other](leader-13-jobs-wait-for-each-other.md) |
| leader 14 | [A job that waited for workers lifted every quarantine](leader-14-waiting-job-lifts-quarantines.md) |
| new | [A job stayed queued beside a quarantined machine that was healthy](new-long-probation.md) |
| leader 18 | [A machine whose link was mostly down returned during the replay](leader-18-machine-returns-during-the-replay.md) |
| new | [A link cut a long replay short again and again](new-replay-cut-again-and-again.md) |
| leader 18 | [A link that worked for two minutes cut a longer replay short](leader-18-long-replay.md) |
| leader 18 | [A link that worked for two minutes cut a longer iteration short](leader-18-long-iteration.md) |
| leader 18 | [A stutter brings back a machine whose link keeps failing](leader-18-stutter-brings-a-machine-back.md) |
| leader 18 | [A job that may need a machine cannot be kept from its link](leader-18-what-cannot-be-known.md) |
| untested link | [A machine stayed out while the other end of its link hardly ran](untested-link.md) |
| leader 15 | [A capped job that slowed down stalled, and lost far more than its cap](leader-15-capped-job-slows-down.md) |
| leader 19 | [A link that kept failing briefly slowed a job for good](leader-19-link-keeps-stalling.md) |
| leader 20 | [A capped job goes past its cap while no checkpoint can be saved](leader-20-cap-while-nothing-is-saved.md) |
| leader 21 | [An edit copied the whole structure while a planner or a snapshot shared it](leader-21-edit-copies-the-structure.md) |
| leader 22 | [A patch cost in proportion to the shares that it touched](leader-22-patch-walks-whole-shares.md) |
| log 1, saved 14, driver 19 | [A resume from another export was accepted and ignored](log-1-named-export-ignored.md) |
| log 2, driver 11 | [Ctrl-C in a replaced driver cancelled its successor's job](log-2-replaced-driver-cancels.md) |
| log 3 | [Old logs went on without asking the witnesses](log-3-old-logs-go-on.md) |
| log 4 | [After an old log, a checkpoint id was used twice, and the answer was wrong](log-4-checkpoint-id-given-twice.md) |
| log 5, safety 10 | [One oversized grid ended every controller, and again at each restart](log-5-one-grid-ends-every-controller.md) |
| log 6, driver 30 | [Reruns piled up captured arrays, until no driver could open the job](log-6-reruns-pile-up-arrays.md) |
| rest of log 6 | [A job hung if one step captured more than a frame holds](log-6-one-step-outgrows-a-frame.md) |
| log 7, saved 22 | [After `stencil recover`, the undone record passed for the new one](log-7-stale-pages.md) |
| log 8 | [An intact controller followed a cluster that had gone on from old copies](log-8-two-histories-mixed.md) |
| log 9 | [A lone controller started silently on a damaged log](log-9-lone-log-damaged.md) |
| log 10 | [A finished job was forgotten, and its script was killed while it wrote its results](log-10-forgotten-job-loses-its-script.md) |
| log 11, its first case | [A majority did not come back if the nodes had stopped before the controllers](log-11-nodes-stop-first.md) |
| log 12 | [Nodes and drivers never learnt of replaced controllers](log-12-replaced-controllers-not-found.md) |
| log 13, and the rest of scale 1 | [Running nodes refused a log whose terms were lower than they had seen](log-13-nodes-refuse-a-lower-term.md) |
| log 14 | [A controller that was killed at its first start kept the cluster from forming](log-14-killed-at-first-start.md) |
| log 15 | [After recovery from a lagging log, a running driver hung](log-15-driver-hangs-after-recovery.md) |
| lost save | [After a recovery, repeated kernels read a later input file](new-lost-save-reads-a-changed-file.md) |
| new | [A job that waited for workers to join blamed their memory](new-false-notice-about-memory.md) |
| log 16 | [Replacing a lone controller founded a second cluster](log-16-lone-replacement-founds-a-cluster.md) |
| log 17 | [Exit codes 3 and 4 were not true for `export`, `resume` and `submit --wait`](log-17-exit-codes.md) |
| early wait | [`stencil wait` gave up if it was started during an outage](new-early-wait.md) |
| log 18, driver 38 | [`submit --resume-from --key` was applied twice](log-18-resumed-submission-twice.md) |
| log 19, saved 31 | [A failed job was forgotten although its checkpoint was kept, and a replaced driver could take its job back](log-19-needed-jobs-and-keys-are-forgotten.md) |
| log 20 | [A majority of old disks lost the commits of the last 400 ms](log-20-last-commits-lost.md) |
| log 20 | [A commit that only a joining controller held was undone](log-20-commit-on-a-learner.md) |
| log 21 (its keys), safety 11 | [A second request under a used key was reported as accepted, and never applied](log-21-one-key-for-two-requests.md) |
| log 21 (its replacements) | [A replacement that was never made was reported as accepted](log-21-replacement-not-made.md) |
| log 22 | [A cluster of four machines waits after losing two at once (open)](log-22-half-of-four-witnesses.md) |
| safety 1 | [Another account could plant a node's folder](safety-1-planted-data-folder.md) |
| safety 2 | [A requeued Slurm job deleted the keys to its own kept checkpoints](safety-2-requeue-deletes-kept-work.md) |
| safety 3 | [A recovery that looked in the wrong scratch folder deleted the keys to kept checkpoints](safety-3-wrong-recovery-deletes-kept-work.md) |
| safety 5 | [A data folder that was made beforehand exposed jobs](safety-5-readable-data-folder.md) |
| safety 6 | [A late record crashed a worker](safety-6-late-record.md) |
| safety 7 | [Silent connections failed jobs](safety-7-silent-connections.md) |
| safety 8 | [A member of the group could plant code in the build cache](safety-8-build-cache.md) |
| safety 9 | [A temporary cluster's folder was open to the group](safety-9-temporary-cluster.md) |
| safety 12 | [Three odd values ended in a panic or an abort](safety-12-odd-values.md) |
| saved 1 | [An output under another path was erased](saved-1-moved-output.md) |
| rest of saved 2 | [Two outputs of an earlier release's export could still be swapped](saved-2-old-outputs-that-agree.md) |
| saved 2, grids 5 | [Dropping or adding an output gave its record or its sums to another](saved-2-outputs-by-position.md) |
| saved 3 | [`open_checkpoint` read missing chunks as NaN or zero](saved-3-missing-chunk-read-as-fill.md) |
| saved 4 | [The newest export could be another run's](saved-4-another-runs-export.md) |
| saved 5 | [A new job passed for an old one, and kept its records](saved-5-new-job-passes-for-an-old-one.md) |
| saved 6 | [The Slurm script ran a finished job again, and erased its output](saved-6-slurm-runs-a-finished-job-again.md) |
| saved 7 | [`export` called a damaged export whole](saved-7-damaged-export-called-whole.md) |
| saved 8 | [A checkpoint was saved while its record had one copy](saved-8-record-with-one-copy.md) |
| saved 9 | [A full store stopped the controllers on its disk](saved-9-full-store-stops-controllers.md) |
| saved 10, driver 26 | [After `stencil retry`, `--resume-from` waited for ever](saved-10-resume-hangs-after-retry.md) |
| saved 11 | [A replaced driver took the output from its successor](saved-11-replaced-driver-takes-the-output.md) |
| saved 12 | [One hung disk stopped all checkpoints, and exports](saved-12-hung-disk.md) |
| saved 13, grids 8 | [A resume with other levels relabelled earlier records](saved-13-other-levels.md) |
| saved 15 | [A paused worker spoiled a retried job's output](saved-15-paused-writer.md) |
| saved 16 | [Runs that descend from one job mixed their records](saved-16-runs-share-an-output.md) |
| saved 17 | [One failed read erased a resumed job's output](saved-17-failed-read-erases-output.md) |
| saved 18 | [A short read error stranded a whole checkpoint](saved-18-read-error-strands-copies.md) |
| saved 19 | [One failed export could make all later ones fail](saved-19-failed-exports-fill-disk.md) |
| saved 20 | [One full or hung disk of three stopped a job that two machines would finish](saved-20-third-disk-holds-a-job.md) |
| saved 21 | [A read-only disk failed a submitted job](saved-21-read-only-disk.md) |
| saved 23 | [Checkpoints were saved long after a page had gone bad](saved-23-bad-page-unnoticed.md) |
| saved 24 | [Three nodes on one folder counted as three copies](saved-24-nodes-share-one-folder.md) |
| saved 25 | [A resume that was refused damaged another job's output first](saved-25-refused-resume-damages-output.md) |
| rest of saved 25 | [A resume that was refused took the output from the job that still ran](saved-25-refused-resume-evicts-the-writer.md) |
| saved 26 | [`drain` called a machine safe to remove with one other copy](saved-26-drain-with-one-copy.md) |
| saved 27 | [A failover deleted a record that a driver was reading](saved-27-failover-deletes-a-record.md) |
| saved 28 | [With two machines left, a job that uploads stopped](saved-28-uploads-with-two-machines.md) |
| saved 29 | [A second `flush` showed nothing](saved-29-second-flush.md) |
| saved 30 | [`export` reported another request's success](saved-30-anothers-success.md) |
| saved 32, safety 4 | [`overwrite=True` deleted exports and the user's folders](saved-32-overwrite-deletes-users-folders.md) |
| saved 33, grids 10 | [Some outputs were written to the end, and xarray could not open them](saved-33-output-that-xarray-cannot-open.md) |
| saved 34 (its half about output) | [New folders above an output were not synced](saved-34-folders-above-an-output.md) |
| saved 34, for exports | [The folders above a new export were not synced](saved-34-export-parents-not-synced.md) |
| scale 1 | [Recovery with a slow clock gave a wrong answer](scale-1-recovery-with-a-slow-clock.md) |
| scale 2 | [Once the disks had been full, no checkpoint was saved again](scale-2-crowded-checkpoints.md) |
| scale 3 | [One slow export filled disks of the advised size](scale-3-slow-export-fills-disks.md) |
| scale 4 | [With many workers on a machine, a long save never succeeded](scale-4-queued-writers-gave-up.md) |
| scale 5 | [After a change of clock, a resume took the older export](scale-5-older-export-after-clock-change.md) |
| scale 6 | [Periodic exports stopped under a leader whose clock was behind](scale-6-periodic-exports-stop.md) |
| scale 7 | [Exports and resumes took several times a partition in memory](scale-7-memory-of-exports.md) |
| scale 8 | [A failover to a slower clock passed the cap on lost work](scale-8-cap-after-a-failover.md) |
| seed 76906134 | [One commit passed a cap that had just come back](seed-76906134-commit-behind-an-acknowledgement.md) |
| seed 109005429 | [A capped job was held for a minute after its third machine had gone](seed-109005429-held-on-two-machines.md) |
| subprocesses | [Scripts that a named script started all took its name](driver-1-subprocesses.md) |
| simulator seeds | [A new start could take another job's worker](simulator-new-start-takes-a-held-worker.md) |
| simulator seeds | [A machine with a very slow network was never left out](simulator-slow-network-stays-in.md) |
| simulator seeds | [A job with nowhere to go misses the bound](simulator-nowhere-to-go.md) |
| slow network rollback | [A slow network cost a rollback](slow-network-rollback.md) |
| slow network in a replay | [A slow network stalled a replay](slow-network-in-a-replay.md) |
| simulator seeds | [Checks of the simulator asked too much](simulator-checks-that-asked-too-much.md) |
| new | [A Fortran error left the driver's thread in the C locale](new-fortran-error-changes-the-locale.md) |
| new | [A copy of an output passed one run's records off as its branch's](new-copy-lends-the-trunks-records.md) |
| new | [A failed job's fallback did not outrank its earlier exports](new-fallback-export-had-no-descent.md) |
| new | [A field that began as a number filled the driver](new-constant-field.md) |
| new | [A file that was opened through another name for `open` was not flushed](new-alias-of-open.md) |
| new | [A kernel could not pickle `open`](new-pickled-open.md) |
| new | [A long task held up the rest of its batch](new-long-task-held-up-its-batch.md) |
| new | [A file that stayed open was emptied by a changed input, or doubled by a rollback](new-kept-open-file-emptied-or-doubled.md) |
| repeated lines | [A rollback to before a file was opened left its lines there twice](new-repeated-lines.md) |
| overwritten lines | [Two cores overwrote each other's lines in a file that stayed open](new-overwritten-lines.md) |
| overwritten lines | [Records went to the end of a file that several processes kept open](new-misplaced-records.md) |
| rest of engine 3, readable file not empty | [Each new process emptied a file that was kept open with `"w+"`](new-readable-file-emptied.md) |
| overwritten lines | [Tasks that write at once overwrite each other's lines](new-lines-at-once.md) (open) |
| repeated header | [A new process writes a file's header again](new-repeated-header.md) (open) |
| new | [A package that only a kernel imported was not compared](new-package-of-a-kernel.md) |
| new | [A preloaded maths library was not compared](new-preloaded-maths.md) |
| program of a kernel | [A program that a kernel waited for outlived its job](new-program-of-a-kernel.md) |
| new | [Maths that a kernel did not plainly name was not compared](new-hidden-maths.md) |
| rerun of a maximum | [The sign of a maximum of zeros depended on the machine](new-sign-of-a-maximum.md) |
| rerun on an unlike processor | [A rerun with declared state mixes the bits of two processors (open)](new-rerun-on-an-unlike-processor.md) |
| new | [No job made way for a queued one that had an unlike machine](new-no-way-made-beside-an-unlike-machine.md) |
| new | [A job that had made way started again on too few workers for its lists](new-made-way-with-grown-lists.md) |
| new | [A job on unlike machines was suspended and started again and again](new-job-made-way-again-and-again.md) |
| new | [A job with a provisional checkpoint and no driver kept its workers for ever](new-provisional-checkpoint-never-saved.md) |
| new | [A job with no `workers=` started again on too few, or not at all](new-restart-without-a-number-of-workers.md) |
| learner ahead | [A joining controller's log could keep the others from ever leading](new-learner-ahead.md) |
| new | [A kernel with a progress bar leaked threads, or was refused](new-thread-of-a-progress-bar.md) |
| new | [A late witness was never asked in a large cluster, and spoiled the remedy in a small one](new-late-witness-unheard.md) |
| new | [A long history could leave a saved job to depend on one machine](new-long-history-rested-on-one-machine.md) |
| provisional holders, rest of saved 28 | [A job that uploads much, on too few disks, must wait now or risk a wait later](saved-28-too-few-disks-for-a-long-history.md) (open) |
| stale property | [A new object keeps the cached property of an equal, earlier one (open)](new-stale-cached-property.md) |
| new | [A package's flag reached hosts without what it stands for](new-first-use-flag-of-a-package.md) |
| new | [A replaced driver could fail its successor's job](new-replaced-driver-fails-the-job.md) |
| new | [A rerun did not notice another `bytearray`](new-bytearray-not-compared.md) |
| new | [A rerun was refused for a handle or a work array beside cached input](new-rerun-refused-for-a-cached-handle.md) |
| rest of cached draw, beside a cached draw | [A rerun with another seed was accepted if the driver had cached the draws](new-seed-of-a-cached-draw.md) |
| new | [A resume refused longitudes that were only mended](new-mended-longitudes-are-refused.md) |
| new | [A resumed job that ended before its script opened it was begun anew](new-resumed-job-begun-anew.md) |
| new | [A kernel was refused for a package's constant that cannot be pickled](new-unpicklable-constant-of-a-package.md) |
| new | [A kernel that used SymPy took minutes to launch](new-walk-through-sympy.md) |
| new | [A change after a trial call was refused although plain Python would see it](new-change-after-a-trial-call.md) |
| new | [A Fortran flag travelled without its private tables](new-fortran-flag-without-its-tables.md) |
| new | [A function under `register_jitable` was unknown to workers](new-overloads-stay-behind.md) |
| narrowed copy | [JAX's narrowed copy of an array outlives a change (still open)](new-jax-keeps-a-narrowed-array.md) |
| first import of JAX | [A kernel that imported JAX was refused for a draw](new-first-import-of-jax.md) |
| new | [A JAX function was refused after a change had been taken back](new-change-taken-back-is-refused.md) |
| new | [A host's singleton outlived what was made with it](new-singleton-outlived-its-table.md) |
| row beside a setting | [A block that kept a row of results beside a setting was refused](new-row-beside-a-setting.md) |
| new | [A resumed script that failed by `raise SystemExit(1)` dropped the earlier run's later records](new-failing-exit-drops-records.md) |
| new | [A right resume was refused if a later job asked for the given name](new-right-resume-refused-for-a-name.md) |
| new | [A row of results in the place of `None` crashed a block, or was not carried](new-row-of-results-in-a-block.md) |
| result found with in, row read indirectly | [A block looked for its last round's result in an empty entry (fix undone)](new-empty-entries-in-a-block.md) |
| new | [A script that started a manager first ignored `--resume-from`](new-resume-ignored-after-a-manager.md) |
| new | [A script that was run again after its job deleted that job's output](new-rerun-clears-a-finished-output.md) |
| new | [A script that was run again deleted its output through `os.popen`](new-rerun-clears-through-popen.md) |
| deleted output | [A script that was run again deleted its output through `ctypes` or a package](new-rerun-clears-through-ctypes.md) |
| new | [A script's own list was taken for a package's of the same name](new-own-list-taken-for-a-packages.md) |
| new | [A script's second job was refused without cause](new-false-refusals-of-a-second-job.md) |
| new | [A set-up call found the Fortran variables of the launch](new-set-up-call-finds-later-fortran-variables.md) |
| new | [A set-up function that reached an unchanged data array was refused](new-set-up-call-refused-for-a-data-array.md) |
| new | [A submitted driver ran in the folder of an earlier job with the same id](new-driver-folder-of-another-job.md) |
| new | [A suspended job kept a spare, and no job ran](new-suspended-job-kept-a-spare.md) |
| new | [A third disk that had recovered got no new pages](new-third-page-copy.md) |
| new | [A wait for input files could replace a saved checkpoint with a weaker one](new-unproved-checkpoints-for-input-files.md) |
| new | [After `stencil recover`, an output kept the records of the undone history](new-recovered-job-keeps-undone-records.md) |
| new | [An earlier export was refused if its graph followed an edit of a star grid](new-earlier-graph-after-an-edit.md) |
| new | [An earlier release's export lent one output's record or sums to another](new-old-outputs-swapped.md) |
| new | [An export that had lost its description was passed over](new-lost-description-passed-over.md) |
| new | [An export with no declared state could not be resumed once its output was lost](new-export-needs-its-output.md) |
| list by another name, list of log files | [An item that was added to a package's list under another name stayed behind](new-list-by-another-name.md) |
| rebuilt before settings | [An object is rebuilt before its package has the script's settings (open)](new-rebuilt-before-settings.md) |
| new | [A kernel missed a change to the sign of a package's NaN](new-sign-of-a-packages-nan.md) |
| type of a stand-in | [A kernel took a package's list that could not be sent for something else](new-class-of-a-stand-in.md) |
| list filled by both | [A package's list that both the driver and tasks fill is refused (open)](new-list-filled-by-both.md) |
| new | [A Numba function with a signature that calls itself failed the job](new-recursion-with-a-signature.md) |
| new | [A Numba function that calls itself lost its defaults](new-recursion-with-a-default.md) |
| rest of package's tuple | [A package's constant lost its identity if a helper compared it](new-constant-compared-by-a-helper.md) |
| tuple printed alike | [A kernel missed a small change to an array in a package's tuple](new-tuple-printed-alike.md) |
| equal constants | [`is` can confuse equal constants in a kernel (open)](new-equal-constants.md) |
| new | [An unknown first bound was shown as the date of the units](new-unknown-bound-shown-as-a-date.md) |
| new | [Another account could have the Slurm script delete any folder of yours](new-planted-slurm-folder.md) |
| new | [Audits missed state, or crashed, once they freed memory](new-audits-missed-state-to-save-memory.md) |
| new | [Choosing one of a package's presets, or adding a hook, gave a wrong answer](new-presets-and-hooks-of-a-package.md) |
| new | [A kernel with an open NetCDF dataset was said to have changed in every run](new-dataset-notice.md) |
| ctypes notice | [A kernel that uses `ctypes` is said to have changed in every run (fix undone)](new-ctypes-notice.md) |
| new | [Disks that paused together multiplied the copies of pages and constant fields](new-paused-disks-multiplied-copies.md) |
| new | [Faces that were numbered like their cells were refused](new-numbered-faces-refused.md) |
| new | [Fewer but larger partitions passed for fitting](new-fewer-but-larger-partitions.md) |
| new | [Hosts got the driver's descriptor for a file that a set-up call opened](new-descriptor-of-a-set-up-call.md) |
| new | [Ctrl-C could be lost during a launch](new-guards-swallow-ctrl-c.md) |
| cache of whole numbers | [Hosts keep a cache of whole numbers that the driver has cleared (open)](new-cache-of-whole-numbers.md) |
| new | [What a handler of signals raised could be lost](new-ignored-interrupt.md) |
| new | [Hosts were sent the driver's handles](new-handles-sent-with-a-cache.md) |
| new | [Hosts were sent the driver's handles within tuples](new-handles-in-tuples.md) |
| last nodes | [Nodes that had left for good kept a majority of controllers from committing](new-departed-witnesses-stay-listed.md) |
| shared tuples | [A changing float costs seconds in a kernel that uses `is` (open)](new-shared-tuples.md) |
| new | [Of two jobs that lacked workers, the wrong one made way](new-wrong-job-made-way.md) |
| new | [Resuming an earlier version's export said that every Python kernel had changed](new-false-notice-for-earlier-exports.md) |
| new | [A kernel could not use an object with a private slot](new-private-slot.md) |
| new | [Slow but sound disks starved checkpoints](new-slow-disks-starved-checkpoints.md) |
| new | [Some subclasses and members of enumerations arrived incomplete](new-subclasses-and-enumerations.md) |
| enum with a dataclass | [A kernel cannot use an enumeration that inherits from a dataclass (open)](new-enum-with-a-dataclass.md) |
| restored input | [Sound jobs failed over a log, or over an input that a kernel had restored](new-false-failures-over-input-files.md) |
| new | [Sound loops were said to carry a value](new-false-alarms-about-carried-values.md) |
| new | [Terms that had not moved were labelled as another step's had](new-axes-move-in-some-steps.md) |
| new | [The Slurm script could delete the stores without having asked what they held](new-slurm-return-in-a-trap.md) |
| new | [The logs of a first recovery could undo a second](new-second-recovery-undone.md) |
| new | [The logs of a first recovery could shut out a second](new-second-recovery-shut-out.md) |
| new | [The logs that a recovery had given up could lead again](new-old-logs-lead-after-a-recovery.md) |
| new | [The rule for folders refused ordinary set-ups, and missed a link in a chain](new-sound-folders-refused.md) |
| settings by a helper | [The settings in a section of a package's dictionary stay behind (open)](new-settings-in-a-section.md) |
| new | [The settings in a package's singleton stayed behind](new-singleton-stayed-behind.md) |
| new | [A Slurm test released its job too soon after a requeue](new-slurm-requeue-raced.md) |
| lost prints | [What kernels printed during a failover never reached the driver (partly open)](new-lost-prints.md) |
| late write | [A native kernel's later write to its input went unnoticed](new-late-write.md) |
| edited setting | [A rerun with an edited formatter or weekday mixed two runs (narrowed)](new-edited-setting.md) |
| unsent settings, lasting settings, setting made once, mixed builtin | [Some settings neither reached a kernel nor ended with a task (narrowed)](new-unsent-settings.md) |
| harmful patch | [A patch that makes the moved tasks slower is never undone (open)](new-harmful-patch.md) |
| flapping holder | [Capped jobs wait for checkpoints while a machine's link to the leader flaps](new-flapping-holder.md) |
| slow leader | [No controller led while the leader's network was slow](new-slow-leader.md) |
| rest of slow leader | [No controller led while every quorum was slow (narrowed)](new-slow-quorums.md) |
| package's dependency | [A package that a kernel's package imports was not compared](new-packages-dependency.md) |
| hidden complex | [Complex arithmetic could count as exact](new-hidden-complex.md) |
| maths through ctypes | [A library that a kernel loads with `ctypes` counted as exact](new-maths-through-ctypes.md) |
| sign of a NaN | [The sign of a sum of two NaNs depends on the processor (narrowed)](new-sign-of-a-nan.md) |
| rest of constant field | [An array for a field that could not fit filled the driver](new-array-fills-the-driver.md) |
| driver on an unlike node | [A submitted job failed if its driver moved to a node with another environment](new-driver-on-an-unlike-node.md) |
| state on an unlike node | [A submitted job with declared state mixes the variables of two nodes (open)](new-state-on-an-unlike-node.md) |
| lent beside a secret | [A driver that is lent variables keeps some of its new node's (open)](new-driver-on-an-unlike-node.md) |
| unread refusal | [A submitted job failed if its driver's refusal was not read in time](new-unread-refusal.md) |
| printed refusal | [A script that prints the words of a refusal can be run once more (open)](new-unread-refusal.md) |
| backups of replaced voters | [No controller leads after most are restored from before they were replaced (open)](new-backups-of-replaced-voters.md) |
| new | [The tests' Slurm could not start, since its port was taken](new-slurm-port-was-taken.md) |
| job that did not go on | [The tests of suspension had races, and one wait is unexplained (open)](new-suspension-tests-raced.md) |
| new | [A test of a lost record raced with the repair of its pages](new-lost-record-test-raced.md) |
| new | [The third hung holder of a page stopped all checkpoints](new-third-hung-holder-stops-checkpoints.md) |
| new | [The trace of a block changed what `locals()` gave, and undid assignments](new-traced-locals.md) |
| new | [The trial of moved axes refused, delayed or spoilt right scripts](new-trial-of-axes-harms-right-scripts.md) |
| new | [Two refusals hid how to reach kept work](new-refusals-without-a-remedy.md) |
| reused cursor | [A reused SQL cursor is taken for undeclared state (open)](new-reused-cursor.md) |
| new | [Waits for files refused exports and reruns, and slowed other scripts](new-waits-for-files-changed-the-record.md) |
| new | [With one thread, OpenMP code that counted on its team went wrong](new-openmp-team-was-counted-on.md) |
| new | [A task's call on a file failed with no fault](new-end-before-the-answer.md) |
| new | [The sound end of a stalling link was left out](wrong-end-of-a-stalling-link.md) |
| new | [A driver waited for its own observer](new-driver-observed-itself.md) |

## Found in commit 9819ecfa

- [A loop's changes to a field's attributes were skipped](attrs-changed-in-a-loop.md)
- [Other accounts could read an audit's copies](audits-copies-were-public.md)
- [Audits repeated what C++ streams printed](audits-repeated-cpp-prints.md)
- [Automatic parts with uneven costs had every rerun refused](automatic-parts-refuse-reruns.md)
- [Axes called `i` and `j` transposed curvilinear weights](axes-called-i-and-j.md)
- [A reduction to bins in a counted loop took gigabytes](bins-fill-the-tape.md)
- [Restart points skipped steps whose output was still in buffers](buffered-output-of-skipped-steps.md)
- [A power cut left an empty object in the cache of `stencil.build`](build-cache-after-a-power-cut.md)
- [The build cache kept an edit that had been undone](build-cache-keeps-an-edit.md)
- [`stencil.build` dropped the sign of numbers whose bits were masked](build-drops-signs.md)
- [`stencil.build` spoiled `fabsf` in a function that targets AVX-512](build-spoils-abs-under-avx512.md)
- [A paused task of a cancelled job began new changes](cancelled-task-began-late-changes.md)
- [A check overwrote the user's real results](check-overwrites-results.md)
- [A cloned node vouched for an old log](cloned-nodes-are-one-witness.md)
- [A constant array of 80 KB cost a worker 1.7 GiB](constants-fill-the-tape.md)
- [A constructor that opened a file deadlocked its worker](constructor-deadlocks.md)
- [A new copy's constructor read a later version of its file](constructor-reads-a-later-file.md)
- [A lost copy was rebuilt on the disk that had lost it, for ever](copy-rebuilt-on-an-unreadable-disk.md)
- [Any local account could read the dashboard](dashboard-open-to-other-accounts.md)
- [A NumPy date of the year 0 was taken for a number](dates-beyond-pythons-years.md)
- [A rerun that was denied a removal failed its job](denied-rerun-fails-its-job.md)
- [`divmod` of a vector was transposed](divmod-of-a-vector.md)
- [A drain waited for ever beside a full disk](drain-waits-for-a-full-disk.md)
- [Dropping a grid let a resume take exported land for data](dropped-grid-opens-exported-land.md)
- [The only durable node was left out because it was slow or had restarted](durable-copy-is-dropped.md)
- [A duration counted from whichever forcing file came first](duration-from-the-first-file.md)
- [A time that went back captured later records](earlier-file-captures-records.md)
- [A resumed job that was exported before its first launch disowned its output](early-export-disowns-the-output.md)
- [Controllers on empty folders led although the nodes knew a log](empty-controllers-begin-a-log.md)
- [A resume gave a new empty graph another graph's edges](empty-graph-takes-anothers-edges.md)
- [A kernel got an earlier launch's number, if the two were equal](equal-numbers-in-launches.md)
- [A job that failed never showed its last record](failed-job-hides-its-last-record.md)
- [A rerun from another host began at step 0 over a failed job's output](failure-known-to-one-host.md)
- [A file that named no calendar was read in the model's](file-with-no-calendar.md)
- [Exports and tasks' files followed the nodes' umask](files-followed-the-nodes-umask.md)
- [A first mean with no `start` lay in the wrong file](first-mean-in-the-wrong-file.md)
- [Weights that gave only a count of cells were refused](flat-weights.md)
- [A log with a `newunit` was not flushed after its task](fortran-newunit-log-was-not-flushed.md)
- [A Fortran file that was rewound lost its record](fortran-rewind-lost-a-record.md)
- [On a full disk, a driver's change went unmarked](full-disk-left-a-change-unmarked.md)
- [An output's disk that was full for a second failed the job](full-output-disk.md)
- [Logs that a recovery had given up led again](given-up-logs-lead-again.md)
- [Declaring a graph turned a grid's land into sea](graph-floods-land.md)
- [A second grid of the same shape took the first one's coordinates](grids-share-coordinates.md)
- [A worker's memory crept up to 17 times its state](halo-buffers-grow.md)
- [Files in hidden folders were not rolled back](hidden-folders-were-not-rolled-back.md)
- [Hourly records in days since the year 1 missed their hours](hours-in-days-since-year-one.md)
- [A hung disk cost a rerun a second for each page](hung-disk-slows-a-rerun.md)
- [An input that grew after a wait failed a job with a state](input-that-grows.md)
- [One interrupt failed a notebook's reference job](interrupt-kills-a-reference-host.md)
- [An interrupted `resume_loop` that was made again never returned](interrupted-resume-loop-hangs.md)
- [An interrupted or refused `write` spoilt the next record](interrupted-write-scrambles-a-record.md)
- [A job took the state and the halos of another log's job](job-ids-repeat-in-a-new-log.md)
- [A job read the files of another job's replay](job-read-another-jobs-replay.md)
- [The last record before an export was in neither output](last-record-in-neither-output.md)
- [A rollback that missed its copies said nothing](lost-undo-copies-went-unnoticed.md)
- [Masked items in a list were counted](masked-terms-in-a-list.md)
- [xESMF's weights for a masked target were refused](masked-xesmf-weights.md)
- [A mesh's nodes and faces each had their own `depth`](mesh-locations-have-their-own-levels.md)
- [Receiving messages through another graph discarded the rest](messages-through-another-graph.md)
- [One node of a log that was begun by mistake stopped the right log](mistaken-log-stops-the-right-one.md)
- [Months as an output's times got wrong dates](months-as-durations.md)
- [A resume with fewer writes overwrote earlier records](moved-writes-overwrite-records.md)
- [OpenBLAS gave other bits on a cluster than under `--reference`](mpi-alignment-differs-from-reference.md)
- [Ranks could make no file in a bind mount](mpi-bind-mount.md)
- [A restore ran the program's constructors again](mpi-constructors-run-again.md)
- [A restore dropped the files on descriptors 902 to 909](mpi-descriptors-902-to-909.md)
- [A log that was opened as /dev/stdout lost lines](mpi-dev-stdout.md)
- [An MPI export held the nodes' whole environment](mpi-export-holds-the-environment.md)
- [An export was lost if its job ended before its driver had seen it](mpi-export-not-yet-marked.md)
- [An export stayed refused after its damaged file was put back](mpi-export-stays-refused.md)
- [A failed MPI job dropped what its ranks had printed last](mpi-failed-job-drops-lines.md)
- [`MPI_File_close` dropped late errors](mpi-file-close-drops-errors.md)
- [A rollback did not put back a folder's mode](mpi-folder-mode-not-undone.md)
- [After a rollback, Fortran forgot its open file and wrote over it](mpi-fortran-forgets-its-open-file.md)
- [A rollback left sound machines out if ranks mapped a file that they rewrite](mpi-mapped-file-puts-machines-out.md)
- [A constant that `mpif.h` lacked made Fortran overwrite a file](mpi-missing-constant.md)
- [Three uses of files worked for ranks only under root](mpi-modes-without-root.md)
- [One rank that made only collective calls was never saved](mpi-one-rank-never-saved.md)
- [A rank that held a file of /proc/self could not be restored](mpi-open-proc-file.md)
- [A rank that ended itself by a signal rolled back for ever](mpi-rank-kills-itself.md)
- [A nonblocking receive into an array section delivered nothing](mpi-receive-into-a-section.md)
- [A redirected standard output was not rolled back after a restore](mpi-redirected-output-not-undone.md)
- [A reference run of many ranks ran out of descriptors](mpi-reference-runs-out-of-files.md)
- [A resume that was refused had already deleted results](mpi-refused-resume-deletes-results.md)
- [An MPI export was useless once an output had been archived](mpi-resume-needs-every-output.md)
- [A refused resume made `stencil retry` fail](mpi-refused-resume-prevents-retry.md)
- [A replay did not notice that an input's link led to another file](mpi-replay-misses-a-moved-link.md)
- [A cluster that was put back from a copy did not roll its ranks' files back](mpi-restored-cluster-skips-rollback.md)
- [A store that came back from a backup confused its files](mpi-restored-store-confuses-inodes.md)
- [After a recovery, an export resumed on the files of another history](mpi-resume-after-recover.md)
- [A resume kept another run's records in a history file](mpi-resume-keeps-another-runs-records.md)
- [A removed file that ranks shared became a private copy for each](mpi-shared-removed-file.md)
- [A model with few messages went minutes without a checkpoint](mpi-slow-steps-never-saved.md)
- [Valid uses of listed calls ended the job](mpi-valid-calls-end-the-job.md)
- [A power cut spoilt the cache of `stencil mpicc`](mpicc-cache-after-a-power-cut.md)
- [`stencil mpirun` discarded errors of its standard output](mpirun-drops-write-errors.md)
- [`stencil mpirun -x` put secrets in the controllers' log](mpirun-logs-variables.md)
- [`stencil mpirun` took its program's `--config` for its own](mpirun-takes-the-models-option.md)
- [`stencil mpirun` failed if the nodes had an account of their own](mpirun-under-another-account.md)
- [A new or recovered log deleted another log's checkpoints](new-log-deletes-checkpoints.md)
- [A resume's new outputs took the set-up's record and sample](new-output-takes-the-set-up.md)
- [NumPy took values for plain objects](numpy-takes-values-for-objects.md)
- [An old typo failed a notebook's open job](old-typo-fails-a-notebook.md)
- [A log that went back repeated updates of files](older-log-repeated-updates-of-files.md)
- [A refused resume had already cut a NetCDF file back](older-manifest-cuts-netcdf.md)
- [An MPI job's older checkpoint could not be resumed](older-mpi-export-does-not-resume.md)
- [Other exports stopped the periodic ones](other-exports-stop-periodic-ones.md)
- [An output that came before the first labelled array was upside down](output-before-coordinates.md)
- [A packed file's valid range masked a whole output](packed-valid-range.md)
- [A forcing's pattern was matched in another folder](pattern-in-another-folder.md)
- [Coordinates with one axis always matched those with two](plain-and-curvilinear-coordinates.md)
- [A plain rerun's program deleted the job's results](plain-rerun-clears-results.md)
- [A power cut emptied the files of saved tasks](power-cut-emptied-files-of-tasks.md)
- [A power cut emptied a driver's marks](power-cut-emptied-marks.md)
- [A power cut emptied the notes of a rollback](power-cut-emptied-undo-notes.md)
- [A rerun accepted a log that a power cut had shortened](power-cut-shortens-a-log.md)
- [A rank that was stopped during a save hung its job](rank-stopped-in-a-save.md)
- [Some spellings of a reference time lost their hour](reference-time-loses-its-hour.md)
- [A declaration that was refused for its `cost` left its partitions in the job](refused-cost-leaves-partitions.md)
- [A regridded forcing did not match its levels](regridded-forcing-levels.md)
- [A regridder turned levels upside down](regridder-reverses-levels.md)
- [A regridder with `fill=None` zeroed ghost cells on land](regridder-zeroes-ghost-cells.md)
- [A driver that had been replaced went on writing files](replaced-driver-writes.md)
- [After a failover, a replacement waited a minute and blamed the successor](replacement-outlasts-its-leader.md)
- [A restored cluster deleted the exports of the history that it had lost](restored-log-replaces-exports.md)
- [With no `State`, a resume could not add or drop an output](resume-adds-or-drops-an-output.md)
- [A resume lost an input that its set-up cleared and a skipped step had made](resume-clears-a-later-input.md)
- [A resume deleted later NetCDF files if one had been moved away](resume-deletes-later-files.md)
- [A resume from another folder read the set-up's version of an input](resume-from-another-folder.md)
- [A resume gave a graph's edges to whatever had its number](resume-gives-edges-to-another-graph.md)
- [A resume put a closed tile back for every grid](resume-keeps-a-closed-tile.md)
- [A resume that added an output never delivered waiting messages](resume-loses-waiting-messages.md)
- [A resume missed a moved seam, reversed latitudes and reordered tracers](resume-misses-a-moved-seam.md)
- [A resume's `start` became the bound of a mean that began earlier](resume-moves-the-first-bound.md)
- [A resume failed once the export's month was compressed](resume-needs-a-compressed-file.md)
- [A resume deleted another run's output](resume-overwrites-another-run.md)
- [A resume read pending messages in another type](resume-reads-messages-in-another-type.md)
- [A resume with other time units redated earlier records](resume-redates-records.md)
- [A resume removed the parts of a new mesh](resume-removes-a-new-meshs-parts.md)
- [A resume swapped the fields of one record](resume-swaps-fields.md)
- [A resume accepted a mix of two exports](resume-takes-a-mix-of-exports.md)
- [A resume with no step left kept a temporary from before the loop](resume-with-no-step-left.md)
- [The export of a resumed job was refused for good](resumed-job-cannot-be-resumed.md)
- [A rollback damaged a `shelve`](rollback-damaged-a-shelf.md)
- [A rollback doubled appended records](rollback-doubled-appended-records.md)
- [A rollback kept later permissions and times](rollback-kept-later-modes.md)
- [A rollback left the files that its replay did not name](rollback-left-drafts.md)
- [A rotten copy was put back](rotten-undo-copy-was-put-back.md)
- [A set-up call ignored the seed of an earlier one](set-up-calls-lose-the-seed.md)
- [A slow clock made a rerun ignore a mark](slow-clock-hid-a-mark.md)
- [A member of a job array went on from another's export](slurm-array-shares-exports.md)
- [An interrupted first export blocked the same line](slurm-draft-blocks-the-line.md)
- [A queued allocation repeated a job that had finished](slurm-queued-allocation-repeats.md)
- [A script's second job was never exported](slurm-second-job-not-exported.md)
- [With fewer than three nodes, the time limit lost all work](slurm-two-nodes-export-nothing.md)
- [Slurm's warning near a job's end destroyed the whole run](slurm-warning-kills-a-finished-driver.md)
- [Repairs went at 20 packs a second, however small](small-repairs-are-slow.md)
- [An object's own pickling lost a part of the state](state-pickled-inexactly.md)
- [The status said that copies on one disk survive two losses](status-counts-one-disk-as-three.md)
- [The status hid the loss of a failed job's checkpoint](status-hides-a-lost-checkpoint.md)
- [A repeated submission reported the end of another job](submission-reports-another-job.md)
- [A drain dropped the files in a submitted script's folder](submitted-folder-left-behind.md)
- [After a resume, a new subset got the loader's partitions](subset-takes-the-loaders-partitions.md)
- [The sync of a folder's parents ignored a full disk](sync-of-parents-ignored-a-full-disk.md)
- [A task was refused for reading its own addition](task-was-refused-its-own-append.md)
- [A block was refused if an inner loop assigned its temporary](temporary-in-an-inner-loop.md)
- [A third failed job freed the checkpoint of the first](third-failure-frees-a-checkpoint.md)
- [A restart from another login failed a submitted job](token-of-another-login.md)
- [Two histories of one job were mixed in its output](two-histories-in-one-output.md)
- [After an upgrade, a rerun with an edited parameter was accepted](upgrade-accepts-an-edit.md)
- [An upgrade failed Python jobs that were past their checkpoints](upgrade-fails-python-replays.md)
- [After an upgrade, an unchanged C or Fortran job was refused](upgrade-refuses-native-jobs.md)
- [A rerun parted a variable from the state that held it](variables-in-a-vector.md)
- [Weights that came before a grid's coordinates went by position](weights-before-coordinates.md)
- [Weights for a source half a cell away were accepted](weights-half-a-cell-away.md)
- [A resume accepted a Zarr backup that lacked records](zarr-backup-lacks-records.md)
- [A library's first use of a kernel withheld every restart point](library-withheld-restart-points.md)
- [Two loops in two threads could deadlock as they began](two-loops-deadlock.md)
- [The upgrade test joins a cluster that a killed run left up](upgrade-test-joins-a-leftover-cluster.md)
- [Audits repeated some prints](audits-repeat-prints.md)
- [The bits of a NaN can depend on the tiles](bits-of-a-nan.md)
- [A check failed sound scripts that rename, link or list results, and changed real folders](check-fails-sound-scripts.md)
- [A client can read the cluster's key, and could not be shut out](client-takes-the-cluster.md)
- [A closed dataset of SciPy ended a resumable loop](closed-dataset-is-flushed.md)
- [A drain called the only holder of the last checkpoint safe to remove](drain-drops-the-last-refuge.md)
- [Resuming an export ran its code](export-runs-code.md)
- [A later copy read a first call's file again](file-read-on-a-first-call.md)
- [A logger on a full disk ended a resumable loop](full-log-ends-the-loop.md)
- [A full temporary folder failed a native job](full-temporary-folder.md)
- [A program can silently miss a credential that only the driver inherited](inherited-secret.md)
- [A driver that repeated an interrupted fetch could not be run again](interrupted-fetch-strands-the-job.md)
- [A kernel could depend on a mesh's automatic parts](kernel-that-depends-on-mesh-parts.md)
- [A late set-up call's change to allocated memory was lost](late-set-up-call.md)
- [An MPI export holds the variables that its program has read](mpi-export-holds-a-read-variable.md)
- [`job.output` failed if the nodes had an account of their own](output-under-the-nodes-account.md)
- [A private file that a set-up call read was readable in the log](private-file-in-the-log.md)
- [A plain resume was refused if a program replaced an input where the export was cut](program-replaces-an-input-at-the-export.md)
- [Under the Slurm script, tasks' programs ignored SIGTERM](programs-ignore-sigterm.md)
- [The older checkpoint could not be exported, since its record lacked a page](refuge-lacks-a-page.md)
- [A durable machine lost the copy that a repair had given it](repaired-durable-copy-is-dropped.md)
- [A rerun added records and rows twice](rerun-adds-records-twice.md)
- [A rerun finds a file that its earlier run made later (open)](rerun-finds-a-later-file.md)
- [A woken worker's call can pass a closed gate on a network file system (open)](fence-on-network-file-systems.md)
- [The rerun of a finished job could not write its own answer again](rerun-may-not-write-its-answer.md)
- [Lines for a program's input were lost with the skipped steps](restart-point-skips-piped-lines.md)
- [A resume's tasks read an input that the exported script had gone on to replace](resume-reads-a-later-input.md)
- [A rerun was refused for a log that had rolled over](rotated-log-refuses-a-rerun.md)
- [A script with a resumable loop lost its `lockf` lock](script-loses-its-lock.md)
- [After a zone had gone, the durable machine's last checkpoint was deleted](second-loss-has-no-refuge.md)
- [The controllers' log kept secrets in the clear](secrets-in-the-log.md)
- [A set-up call that skipped a line ran for each tile](set-up-call-that-skips-a-line.md)
- [`stencil_init` ran in a later folder](set-up-in-a-later-folder.md)
- [State in compiled code does not reach kernels](state-that-stencil-cannot-see.md)
- [State in a static could matter between audits](statics-between-audits.md)
- [The status called a log that was given up the newest](status-prefers-a-given-up-log.md)
- [A kernel could change its input between samples](stray-write-to-an-input.md)
- [A submitted resume lost the large results that its set-up cleared](submitted-resume-clears-results.md)
- [A kernel could ignore a refused read into its input](system-call-on-an-input.md)
- [A loop with a watchdog or a heartbeat made no restart points](timer-withholds-restart-points.md)
- [Nodes that shared no group with the user ignored that user's umask](umask-without-a-common-group.md)
- [A woken worker of a log that was given up overwrote a later job's results](worker-of-a-given-up-log-writes.md)
- [A job that used NetCDF was refused after an upgrade](packages-place-refuses-a-rerun.md)
- [A new leader whose clock was behind let a slowed job pass its cap](cap-with-a-wrong-clock.md)
- [A request that no node had recorded was accepted, and then lost](commit-without-witnesses.md)
- [Empty controllers, or a cut-off rack, led with no node](controllers-lead-with-no-nodes.md)
- [A submission that went to a node with a hung disk never started](hung-disk-holds-a-submission.md)
- [A hung disk stopped a submitted script that printed](hung-disk-stops-a-script.md)
- [SIGTERM to a node cost a rollback if no controller led for 3 s](notice-with-no-leader.md)
- [The simulator's audit skipped the tasks of any job that it did not know](simulator-skipped-unknown-jobs.md)
- [A controller that was resumed from a snapshot of its memory could lose commits](snapshot-of-a-controllers-memory.md)
- [A checkpoint was called saved although a page of its record had rotted everywhere](three-rotten-copies.md)
- [`recover` and `--trust-disk` lost commits of which the nodes knew](trusted-old-log.md)
- [Pages piled up beside an older checkpoint](pages-pile-up-beside-a-refuge.md)
- [The older checkpoint was let go before the newer one's pages were copied](refuge-goes-before-the-pages.md)
- [An upgrade from 2c8e4fa failed jobs that read NetCDF or captured a dataclass](upgrade-fails-ordinary-kernels.md)
- [A woken MPI rank overwrote the next job's results](woken-rank-of-another-job.md)
- [A forcing file that names no calendar changed its meaning](calendar-was-guessed.md)
- [A worker that was deadlocked inside held its job for ever](deadlocked-worker.md)
- [A rerun missed an edit that kept a huge file's size and time](edit-to-a-huge-input.md)
- [A resume ignored an edited initial value without a word](edited-initial-value.md)
- [A failed job hid a record whose background write was lost](failed-job-loses-a-staged-record.md)
- [Three seeds of the simulator never finish their jobs (open)](jobs-that-never-end.md)
- [A rerun listed the files of the next launch](listing-after-skipped-steps.md)
- [A message outlived its edge if another graph had the same one](message-outlives-its-edge.md)
- [A new empty graph took an exported one's edges](new-graph-takes-exported-edges.md)
- [Bugs of drivers' files that were judged and not fixed](open-bugs-of-drivers-files.md)
- [A rerun failed its job over a file that its earlier run had removed](rerun-fails-on-its-own-removal.md)
- [A second grid of one shape changed its order](second-grid-changed-its-order.md)
- [A rerun skipped steps that had changed a buffer or a jitclass](state-misses-compiled-data.md)
- [Uploads of tables ignored their labels](tables-go-by-position.md)
- [A rerun repeated an update of a file that was open during a fetch](update-across-a-fetch-is-repeated.md)
- [The next job is given a worker that is about to end itself (open)](worker-of-a-cancelled-job.md)
- [A launch with numbers alone was skipped in some partitions](call-skipped-in-some-partitions.md)
- [The C library replaced a library's own function](own-function-is-replaced.md)
- [A twin leaked a descriptor in every task](twin-leaks-a-first-calls-file.md)
- [A twin read on in an open unit](twin-reads-on-in-a-unit.md)
- [A long string constant hung `stencil.build`](long-string-hangs-a-build.md)
- [Nodes of another account under umask 077 made results that their user could not read](private-nodes-lock-the-user-out.md)
- [After a resume, logs that held steps twice were read](resume-reads-a-log-with-repeats.md)
- [A resumed driver read a later version of a task's file](resume-reads-a-tasks-later-file.md)
- [A resumed set-up wiped what was written before the export](resumed-set-up-wipes-results.md)
- [An upgrade with no room for a second log shut the earlier release out](upgrade-with-no-room-for-a-log.md)
- [After a failover, the durable machine was awaited for 3 s and not 20](durable-machine-after-a-failover.md)
- [A log that was begun by mistake, with a slow clock, took the cluster over](empty-log-with-a-slow-clock.md)
- [A failover ran a script again that had succeeded](failover-reruns-a-script.md)
- [A recovery asked no node if its log listed no witness](recovery-with-no-listed-witness.md)
- [A cluster whose nodes had all been renamed waited for an operator](restart-with-renamed-nodes.md)
- [A cluster that was put back missed an input that later tasks had removed](restored-job-misses-a-removed-file.md)
- [A script died if no node was up when it opened its next job](script-dies-between-jobs.md)
- [A suspended job took its tasks' file as something else had left it](suspended-job-takes-a-changed-file.md)
- [A twin doubled a first call's large work array](twin-of-a-large-first-call.md)
- [A twin's private log grew without bound](twins-log-grows.md)
- [A rollback left an empty log where there had been none](rollback-leaves-an-empty-log.md)
- [A resume could not tell graphs apart if its export lay beyond its restart point](points-graphs-lack-labels.md)
- [Fixes that were built and held back](fixes-held-back.md)
- [A job ran on past its time limit's export](job-runs-past-its-last-export.md)
- [A queued allocation repeated a finished job](queued-allocation-repeats-a-job.md)
- [A chain that submitted itself began at step 0](self-submitting-chain.md)
- [Periodic exports failed silently](silent-periodic-exports.md)
- [A warning near a first job's end lost the run](warning-between-two-jobs.md)
- [A submitted script that was run again repeated its later jobs](rerun-repeats-a-later-job.md)
- [A submission could not be cancelled during a later job](cancel-during-a-later-job.md)
- [A script's second job took over another run](later-job-takes-another-run.md)
- [Slurm's requeue refused a job that was given a name](requeue-of-a-named-job.md)
- [An allocation that was queued from another login repeated a finished job](allocation-from-another-login.md)
- [A periodic forcing took the record before the right one](period-takes-the-record-before.md)
- [A file that was rolled by one cell was taken as staggered the other way](file-rolled-by-one-cell.md)
- [A field was labelled with another field's levels](levels-of-another-field.md)
- [A mask of tiles with another seam put the land half a turn away](mask-of-tiles-with-another-seam.md)
- [A forcing keeps the records of a file that was replaced](forcing-keeps-replaced-records.md)
- [A chain that submitted itself repeated its finished job](self-submitting-chain-never-ends.md)
- [A queued allocation repeated a job whose batch job was cut short](queued-allocation-after-a-cancel.md)
- [A queued allocation reported an unfinished run as finished](queued-allocation-says-finished.md)
- [A job in a resumable loop took another step's job](inner-job-takes-another-steps-name.md)
- [The halt at a time limit did not hold steps that were issued](halt-misses-issued-steps.md)
- [`read` shuffled a mesh's field from an export](mesh-field-read-from-an-export.md)
- [A day of NumPy's was written as infinitely many milliseconds](days-in-milliseconds.md)
- [A regridder paired levels against their labels](regridder-pairs-levels-wrongly.md)
- [`read` missed a coordinate that xarray shows](coordinate-that-another-variable-names.md)
- [A Slurm line with `--resume-from` could not be submitted again](branch-line-is-refused.md)
- [Periodic exports that failed after the first were not reported](later-periodic-exports-fail-silently.md)
- [An upgrade from 9819ecfa repeats lines of tasks' logs](upgrade-repeats-lines-of-logs.md)
- [`stencil.build` took another header than the compiler does](build-takes-another-header.md)
- [Bursts of prints and the ends of long lines were silently lost](bursts-and-long-lines-of-prints.md)
- [A set-up call did not reach a second library that shared its variables](common-library-is-split.md)
- [A worker's cores shared the statics of a user's library](cores-share-a-librarys-scratch.md)
- [A worker's cores shared `signgam`](cores-share-signgam.md)
- [Ctrl-C, or an error in the script, dropped a record whose write was lost](early-end-drops-a-lost-record.md)
- [Two libraries with equal bytes shared their constants](equal-libraries-share-constants.md)
- [`-fconvert` had no effect in `stencil.build`](fconvert-is-ignored.md)
- [A disk that was full for a moment failed a job as it declared an output](full-disk-refuses-a-new-output.md)
- [A kept pointer to an input could change it unseen](kept-pointer-to-an-input.md)
- [The C library replaced a linked library's functions and variables](linked-library-loses-its-symbols.md)
- [Halos and a save pass the bound on memory](memory-for-halos.md)
- [A worker with wide halos grew from save to save](copies-of-saves-add-up.md)
- [A new leader paused the job to save what it had just restored](new-leader-saves-what-was-restored.md)
- [A record during a save takes more memory than is documented](memory-for-output-attempt.md)
- [The metrics showed a cancelled job in place of a retried one](metrics-of-a-retried-job.md)
- [A move could give partitions to a node that was stopping](move-to-a-stopping-node.md)
- [A benchmark's account had a negative share for longer tasks](negative-share-of-lost-time.md)
- [An MPI rank's `rmdir` deleted a file that another had just made](rmdir-deletes-a-ranks-file.md)
- [`seed48` and `initstate` had no effect](seed-is-ignored.md)
- [A set-up call that only drew a number was refused](set-up-call-that-only-draws.md)
- [A table was not checked if its grid got its coordinates later](table-before-coordinates.md)
- [Fortran summed the wrong cells of a section that `associate` had named](terms-named-by-associate.md)
- [A vector was narrowed to the type of an array](vector-is-narrowed.md)
- [A wedged link caused rollbacks without end, and a hang outlasted promise 9](wedged-link.md)
- [A field was labelled with another field's staggered points](points-of-another-field.md)
- [A forcing interpolates between files of different depths](forcing-at-two-depths.md)
- [A replaced plain driver's compiled code went on changing files](compiled-code-of-a-replaced-driver.md)
- [A rollback did not bring back a link that led nowhere](dangling-link-stays-removed.md)
- [An output that one resume dropped and the next declared lost its records](dropped-output-is-overwritten.md)
- [The wrong log led where no node of the right one was up](empty-controllers-beside-a-new-node.md)
- [An export was useless once tasks had updated a file again](export-without-its-files.md)
- [A rollback left what tasks had changed among installed packages](files-among-packages.md)
- [A woken task wrote to a file that it had open](late-write-to-an-open-file.md)
- [A rollback failed a job whose tasks list a folder that they add to](listed-folder-fails-a-replay.md)
- [In tmpfs, an update through a mapping was not undone](mapped-update-in-memory-is-repeated.md)
- [A submitted script's folder held what its loop had shortened or removed](own-folder-is-not-put-back.md)
- [A plain rerun with other arguments removed its job's results](plain-rerun-with-other-arguments.md)
- [A resume in a copied folder knew none of the job's files](resume-in-a-copied-folder.md)
- [A resume left holes in NetCDF files that are split by dates](resume-leaves-holes-in-netcdf-files.md)
- [A resume repeated tasks' updates of a file that they first used after the export](resume-repeats-a-later-update.md)
- [A rollback missed what belongs to a file and not to its name](rollback-goes-by-names.md)
- [The export of a resumed job forgot the driver's later files](second-export-forgets-later-files.md)
- [A submitted script's `read` and `output` ignored `os.chdir`](submitted-script-ignores-chdir.md)
- [A partition's own log repeated lines if a stopped task had opened it twice](log-opened-twice-repeats-lines.md)
- [A rerun or a resume finds later records in its own output](output-that-is-read-back.md)
- [Two hosts that repeated a set-up call at once made the same draft](repeated-set-ups-share-a-draft.md)
- [One slow store stopped a job with wide halos for minutes](slow-store-holds-wide-halos.md)
- [A test of the mesh could hang on a busy host](test-of-severed-links-hangs.md)
- [A kernel that depends on its automatic tiles in one step is not refused](tiles-matter-in-one-step.md)
- [A third disk that fails its reads holds a capped job for 90 s](unreadable-third-disk-holds-a-capped-job.md)
- [A core that caught up on a launch with numbers alone repeated its line in a log](catching-up-repeats-a-line.md)
- [A replay's writes to a former log went nowhere](replay-writes-to-nothing.md)
- [A new log with a second name failed its replay](new-log-with-a-second-name.md)
- [A resume refuses a link to a task's file](resume-refuses-a-link.md)
- [A resume was denied clearing its kernels' scratch folder](cleared-scratch-folder.md)
- [Two libraries that each set a common one up failed the job](common-library-is-set-up-twice.md)
- [An output gave a computed field another field's coordinates](computed-field-with-anothers-coordinates.md)
- [Libraries that linked to their own copies of a file shared Fortran's units](copies-of-a-file-are-loaded-together.md)
- [A `read` replaced the levels that the script had declared](declared-levels-were-replaced.md)
- [An export claimed the inputs of another run whose results had the same names](export-among-another-runs-results.md)
- [One library's `-fconvert` swapped the bytes that another read](fconvert-reaches-another-library.md)
- [A resume in a folder that was copied after later steps repeated their updates](folder-copied-after-later-steps.md)
- [A last export waited for blocks that had been recalled](last-export-waits-for-recalled-blocks.md)
- [Two libraries each got the other's `stencil_init`](libraries-get-each-others-init.md)
- [A duration of over 292,000 years was written as a wrong time](long-duration-overflows.md)
- [A plugin could not find `y1` if the kernel had a global of that name](plugin-lacks-a-renamed-function.md)
- [A program that a signal ended as it started was taken for a static one](program-ended-as-it-starts.md)
- [A Slurm line that was refused ran from another export the second time](refused-branch-line-goes-on.md)
- [A plain rerun removed its job's results after a rename or an upgrade](renamed-script-removes-results.md)
- [A rerun was denied preparing a file that its next job had updated](rerun-cannot-prepare-a-later-jobs-file.md)
- [A rerun that was answered from records found a later job's file](rerun-finds-a-later-jobs-file.md)
- [A resume took what tasks did after the export for the past](resume-finds-later-traces-of-tasks.md)
- [An array on the grid's own points was refused after a staggered one](rolled-array-after-a-staggered-one.md)
- [A run that was moved away and back was judged by its first export](run-that-is-moved-back.md)
- [A second export forgot the harm for which one resume is refused](second-export-forgets-harm.md)
- [A second export hid a repeated update](second-export-hides-a-repeated-update.md)
- [A resumed set-up could not write its file among thousands of results](set-up-file-among-many-results.md)
- [A set-up call leaked its tables once for each partition](set-up-that-leaks.md)
- [A buffer that one partition's set-up call gave to `stdout` was discarded](streams-buffer-is-discarded.md)
- [A Fortran set-up call that wrote to a string crashed its worker](string-unit-crashes-a-worker.md)
- [A C++ object of a set-up call was destroyed once for each partition](undone-call-destroys-twice.md)
- [A Fortran set-up call that opened the model's log failed the job](undone-call-leaves-a-unit-open.md)
- [A resume repeated an update that no driver had heard of](update-that-no-driver-heard-of.md)
- [A job of 82057b98 could not be resumed if its set-up wrote a scratch file](upgraded-job-cannot-be-resumed.md)
- [A fourth kill failed a script in its second job](fourth-kill-fails-a-later-job.md)
- [A second recall, of an earlier block, is ignored (open)](two-recalls-during-moves.md)
- [A rollback missed data among packages in /dev/shm](data-among-packages-in-memory.md)
- [A log that a set-up call opened only in partition 0 lost its lines](log-of-one-partition.md)
- [Stores can fill a small disk that controllers share (open)](small-disk-fills.md)
- [Two tests failed once each, for no known cause (open)](two-unexplained-test-failures.md)
- [A set-up call found the environment variable that another partition's had set](undone-call-keeps-its-environment.md)
- [A short trial from an export cut a finished run's output](trial-cuts-a-finished-output.md)
- [Land that a resume opened held what kernels had left there](opened-land-holds-leftovers.md)
- [Ctrl-C deleted every checkpoint](ctrl-c-deletes-checkpoints.md)
- [Arrays on opposite faces lay a cell apart](opposite-faces.md)
- [Kernels get an older set-up call's value from a global plugin](global-plugin-has-an-older-set-up.md)
- [Two libraries swap their `stencil_init` values in a block that is not noted](swapped-init-in-an-unseen-block.md)
- [Tasks that wrote NetCDF-3 snapshots could not be resumed over later ones](netcdf-3-snapshots-stop-a-resume.md)
- [A kernel that touched a file could not be resumed](touch-stops-a-resume.md)
- [Places in radians were refused if only one side said so](radians-on-one-side.md)
- [Five tests searched all of pytest's objects in each step](tests-search-all-of-pytest.md)
- [`stencil why` blamed an MPI rank that only waited](why-blames-a-waiting-rank.md)
- [A task met another copy's set-up call halfway](task-meets-a-set-up-halfway.md)
- [A rerun was refused once Python had cached a package's bytecode](rerun-with-cached-bytecode.md)
- [One slow restart point delayed exports](slow-point-delays-exports.md)
