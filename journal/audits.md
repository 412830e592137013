# Audits

An audit records a cluster's clients and disks while machines fail, and checks the record against
[the promises](../testing/promises.md). Each was made by a model
that wrote none of the system. All figures are real.

## The twenty-third audit

It followed the fence around tasks' files, meshes and coupling. **In 2,974 faults on 762cee53, no answer or file was wrong, no saved checkpoint was lost, and nothing panicked.
But the sweep's verdict is "broken": eight seeds held, and three reported six breaks.** We judge all six to be [errors of the audit](#the-six-breaks), two of them by inference.
The seeds ran once, side by side for 12 minutes, with a development build, on one shared host of 32 CPUs whose load passed 500. The command was `sweep.py --seed 34101 --minutes 12`.

| Seed | Shape | Cores a worker | Aimed at | Faults | Breaks |
|---|---|---|---|---|---|
| 34101 | apart | 4 | The default lanes | 313 | 0 |
| 34102 | shared | 2 | Durable machines and zones | 250 | 0 |
| 34103 | five | 3 | `zoned mpi coupled filed` | 242 | 0 |
| 34104 | four | 8 | Many cores | 265 | 1 |
| 34105 | three | 1 | Models that use files | 255 | 4 |
| 34106 | apart | 2 | `filed mpi`, with zones and old logs | 262 | 0 |
| 34107 | shared | 2 | Steady churn | 157 | 0 |
| 34108 | shared | 3 | Five lasting faults | 192 | 1 |
| 34109 | shared | 2 | Woken writers | 200 | 0 |
| 34110 | four | 4 | Recalls | 468 | 0 |
| 34111 | four | 2 | Ghost zones | 370 | 0 |

Of 239 jobs, 194 finished and 45 were cancelled on purpose. 77,098 values, 2,077 fetches, 1,194 exports and 8,903 readings of records were NumPy's, and the 2,562 files of 28 MPI jobs were right.
8,706 checkpoints and 1,197 rollbacks were checked against the disks. The longest stall after faults had stopped was 51 s, of 60 allowed.
No doctored record was missed. Two falsifications, both of an inherited constant field, found nothing to doctor.

| What occurred, by the record | Times |
|---|---|
| Sampled tasks that overlapped on a worker; rollbacks of their jobs | 6,761; 201 |
| Recalls of grants | 15 |
| Sampled steps with ghost zones; rollbacks of their jobs | 584; 132 |
| Machines replaced under a job in steady churn | 9 |
| Zones that lost power under a job; that stayed dead; losses of every preemptible machine | 28; 7; 3 |
| Drains that moved work and ended safe; nodes that left after a notice | 51; 13 |
| Tasks that woke before a write, after a rollback; workers with MPI ranks that did; those of either that woke after the job's end | 33; 9; 4 |
| Rollbacks of MPI jobs that finished; of coupled jobs with meshes | 68; 60 |

### The six breaks

Five are rollbacks to a checkpoint that was *newer* than the saved one, and that no event had announced. In each, the disks held packs of that step, the saved checkpoint stayed beside them, and the job finished with NumPy's answers.

| Count | Seed | What happened | Cause |
|---|---|---|---|
| 1 | 34104 | The resume of an MPI job was refused, since no controller led | None did, so the refusal was right. The trial does not try again, as the other trials do |
| 3 | 34105 | A `filed` job went back to iteration 61, with 60 saved | The check had accepted a first rollback to those packs, but forgets that. They were cut after step 61's tasks, which the check took to mean that the job had not waited. Its earlier rule reports only one of the three |
| 1 | 34105 | That job was suspended with two machines up, and went back to 8, with 7 saved | The check allowed a provisional checkpoint only where it expected a wait. We first blamed the suspension, wrongly: the packs were stored 3.4 s before it. The driver had been gone for over 4 s by then, and an absent driver counts as waiting, since its successor may change input files (`wants_checkpoint_for_files`) |
| 1 | 34108 | A `laden` job went back to 123, with 116 saved | Five of seven machines died during an ordinary save of 123, and the driver then waited at 125. The job said that it went on with provisional checkpoints, and we infer that this save became one |

No event announces a provisional checkpoint, so the audit had to guess which there were, and this was not the first audit in which it guessed wrongly. It [now reads them from the controllers' logs](#repeated-with-an-exact-check-of-provisional-checkpoints).

Two errors were mended afterwards. The trial now tries again while no controller leads. The check was made to allow for packs that were cut inside a step.
Checked again, the record of 34105 had two breaks, 34108 kept its one, and three that held still did. No seed was run again.

### What the audit had not shown

We read the documents' promises again beside the checks. A check that has nothing to compare passes, so an audit could hold without meeting what it claimed to cover.

| Subject | Before | Now |
|---|---|---|
| The engine without a lock | Workers had several cores | Kernels log their sleeps, which shows tasks that overlapped on a worker |
| Recalls | Nothing showed one | The controllers log them. Six slowdowns gave only two, so one run caps all its jobs |
| Ghost zones | Counted, but seven jobs in mixed runs met no rollback with them | One run has little else |
| Churn, drains and zones | Faults were counted as they were injected | They count only if a job rolled back for them and went on, or moved its work |
| Promises 81 and 82, and durable machines | Not tried | A zone or every preemptible machine is lost once `status` calls that survivable. A node that gets SIGTERM must exit, with no rollback |
| Paused writers | A pause had to hit a task by chance, as one in 993 faults did | A task is held between its read and its write, its machine is paused until it is replaced, and it wakes cut off |
| Meshes and coupling | New | The model `coupled`, against NumPy |
| An MPI job's resume | It could be refused with a file's name | It must succeed, as the guide now promises |

`sweep.py` runs eleven audits side by side, and gives no verdict unless all those situations occurred. Promises 98 to 102 are new.

**The doctored record that was sometimes missed showed a hole in a check.** A rollback to a provisional checkpoint needs a sign that this was acknowledged, and any later task counted as one.
In seed 33302, step 15 began 10 ms before the packs of iteration 15 were whole, and step 16 began 14 ms after. So the job had never waited: this was an ordinary save, and a rollback to it before its acknowledgement would have passed.
A later task now counts only if the job stood still until the packs were whole. The falsification erases later steps instead of hoping for a save that has none, and a second one adds steps on both sides. Both are caught in the records of 33302 and 33201.

**There is now one audit.** The commands `record`, `disks` and `check` of `stencil-audit` are gone, with their correction for wrong clocks. Their checks still end every fault test, and the program that remains is `stencil-lab`.
We kept the Python audit since it shares no code with Stencil, and checks far more. The price is that no tool now audits separate machines; e474ca15 is a commit that has one.

### Trials of the new checks

| Seeds | Product | Faults | Result |
|---|---|---|---|
| 34001 | Before the fence | 48 | 206 breaks. The new fault gave the known wrong answer within a minute, with only three woken tasks |
| 34011, 34012 | 01905e71 | 178 | Three breaks, by the audit's mistake: its file of weights named no shape, so Stencil rightly refused a mesh as the target |
| 34013, 34021 to 34023, 34031, 34032 | 01905e71 | 566 | Held |
| 34041 to 34043, to get more recalls | Later commits | 237 | Held |

They found one bug, which no check looks for. The error of any kernel that failed on a mesh blamed a NaN, which was only the halo's row of NaN. It is fixed.

### Outside MPI programs

MITgcm ad2021c and CoMD were built unchanged by following [the guide](../docs/mpi.md), at 01905e71. Each ran once, on four ranks and two workers of seven machines, with a checkpoint every second and the host's load at 60 to 180.
Each met 100 random kills of ranks, workers, machines and leaders, pauses, and cuts in one direction or both.

| Case | Kills, pauses, cuts | Rollbacks | Files, with inputs and standard output | Byte for byte as under Open MPI | The others differ in |
|---|---|---|---|---|---|
| `tutorial_baroclinic_gyre`, 3,000 steps | 45, 33, 22 | 45 | 92 | 63 | The build's date in 25 NetCDF files; that, timers and the host's name in four logs |
| `global_ocean.cs32x15` with sea ice, 160 steps | 52, 29, 19 | 57 | 161 | 157 | The same, in four logs |
| CoMD, 3,000 steps | 43, 32, 25 | 45 | 2 | 0 | Dates, timers and the compiler's name. All 301 lines of energies agree |

The comparison ignores the numbers of the gyre's NetCDF folders, for which its ranks race. The files lay on one tmpfs.
All three ran again at ca553fe6, after a change to how ranks wait. With 100 other faults each, and 60, 45 and 55 rollbacks, the comparisons came out the same.

### Repeated with an exact check of provisional checkpoints

Controllers now log each provisional checkpoint. A rollback may use one, and a save may inherit one, only if it was logged before that, and after its packs were on disk. The guesses about waits and acknowledgements are gone.
Five new doctored records were caught: a line of another job, of another step, after the rollback, and before the packs, and packs that no disk held.

**The sweep's verdict on 5afaeed0 is again "broken": in 2,196 faults, eight seeds held and three reported 49 breaks.** We found no wrong result of a faithful driver and no lost save among them, but one cluster never had a leader again.
The command was `sweep.py --seed 34201 --minutes 9`, with a development build, at a load of over 300. Every situation that the sweep requires occurred, and no doctored record was missed. No seed was run again.

| Seed | Breaks | What happened | Cause |
|---|---|---|---|
| 34203 | 4 | A driver of `coupled` that strayed on purpose was not refused, and reported three wrong values | The audit's, and not mended. It issued step 8 in place of step 6, and in this model those are the same statements. Two values are exactly NumPy's for step 6, and the third is a sum over the values and their labels |
| 34205 | 20 | Two saves seemed to hold an earlier step, and then to lose their packs | The new check's. Each inherited a provisional checkpoint that was cut after a step's last task, and so was logged with the iteration before. A save may now inherit one whose packs fit both. Checked again, the record holds, and 71 doctored records are caught. Nobody else has checked that change |
| 34208 | 25 | Two of three controllers restarted on old disks beside an intact one. None led in the remaining six minutes, so four jobs never ended | **Open.** The controllers said that most were on copies from before they last joined, and asked for `stencil recover`. The fault expects them to heal by themselves. Both had joined again on empty disks three minutes earlier, so this is probably [the documented wait](../docs/promises.md#waits). But the record does not say when the copies were taken |

A trial of one minute before the sweep, seed 34051 on e9be320f, had 33 faults and **one break of promise 51, which is open**. A worker died of SIGKILL unharmed, 3.05 s after its Python job was cancelled, and the job that had just been given it rolled back at iteration 0.
We infer that the worker ended itself since a task had outlasted its job (`backstop.rs`). Its log has no such warning, but that is written in the background and the kill follows at once. We do not know what held the task.
That record's only such death was a break already, so the doctored record of a worker's death was missed there.

We also checked the two mends above. The trial is as strict as before: it repeats only one refusal, and reports the thirtieth. The allowance for packs that were cut inside a step was less strict, since an unacknowledged save could pass as provisional, and its doctored record was moved by a step to fit. It is gone with the other guesses.

## The twenty-second audit

It followed MPI programs, ghost zones, forcing and NetCDF output. **In 993 faults on c5a15a71 those four kept every promise that was checked, and no checkpoint was lost.
But one job whose tasks keep state in files gave a wrong answer with no error.** The kernel contract admits its cause (X23), and it is [only partly fixed](undoing-files.md#a-worker-that-wakes).
Nine seeds ran side by side for about three minutes each, with a development build, on one host of 32 CPUs whose load reached 237.

| Seed | Shape | Cores a worker | Models | Faults | Breaks |
|---|---|---|---|---|---|
| 33201 | apart | 4 | The default lanes | 142 | 105 |
| 33202 | shared | 2 | `mpi` | 103 | 0 |
| 33203 | five | 3 | `zoned driven mpi` | 106 | 0 |
| 33204 | four | 8 | `zoned fold zoned fused graph` | 122 | 0 |
| 33205 | three | 1 | `driven mpi zoned filed forced` | 101 | 0 |
| 33206, with twelve kinds of fault | apart | 2 | `mpi zoned mpi driven` | 156 | 0 |
| 33207 | shared | 2 | `driven laden zoned uneven filed` | 126 | 0 |
| 33208 | five | 2 | `zoned mpi driven fold` | 135 | 0 |
| 33211, with two lasting faults and no storm | apart | 2 | `mpi zoned driven` | 2 | 0 |

Of 123 jobs, 102 finished and 21 were cancelled on purpose. 27,983 values, 416 fetches and 4,014 readings of records of output were compared with NumPy, and 2,250 checkpoints and 337 rollbacks with the disks.
41 MPI jobs went through 93 rollbacks and 280 patches. Their 4,265 files and 27,167 printed lines were right, by Open MPI or, for the one file that MPI leaves open, by the reference run.
21 jobs had ghost zones in most sampled steps, by their kernels' own log, through 67 rollbacks and 162 patches. No job stalled for over 15 s once faults had settled.

### The wrong answer

All 105 breaks are of one `filed` job: 96 answers and 9 exports, from step 111 on. The job finished normally.

| Time, s | What happened |
|---|---|
| 204.2 | Machine m1 was paused. It held partition 4, whose C task of step 109 updates a file in place |
| 208.5 | The job rolled back without it |
| 210.5 | Another worker ran that task |
| 210.7 | m1 woke, and its worker ran the task too, on the file that had just been updated |

We changed the NumPy model to apply that one update twice. It then agreed with all 633 lines of the job's answers, so nothing else went wrong.
The old worker did not only finish a write: it must also have read the file after it woke. Nothing stops a replaced worker's tasks from using files until it learns that it was replaced.
MPI ranks pass a gate on the file system, which a rollback removes. Tasks need such a rule too. The seed was not run again.

### Other runs

Seeds 33001 to 33006 tried the new checks on earlier commits, with 286 faults.

| Seed | What happened |
|---|---|
| 33006 | **A bug:** `stencil mpirun` wrote a notice and its newline apart, so a rank's line was joined to it in a shared log. c5a15a71 fixes that, and it was not seen again |
| 33001 | Two breaks, rightly: that commit had no ghost zones yet |
| 33001, 33002 | A doctored record was missed, since it removed the driver's answers of an MPI job, which has none. It now picks another job |

Seeds 33101 to 33108 and 33111 were started on 83d3c824, just before the last fix arrived. Eight were stopped within half a minute, after 25 faults in all, and have no verdict.
Seed 33107 could not be stopped safely, since a disk was frozen. It held in 134 faults, but the program was rebuilt under it, so it is not counted.

### What changed in the audit

Promises 86 to 97 are new. So are the models `mpi`, `zoned` and `driven`, a trial that resumes ranks from an export, the checks `mpi_files`, `mpi_prints` and `ghost_zones`, and 13 doctored records, all of which were caught.
The lanes and the order of trials changed, so an earlier seed now gives other jobs.

Every ghost zone was forced by `STENCIL_GHOST_ZONES`; no job chose one by itself. Instruction levels, MPI from Fortran, aborts of ranks, weights for forcing and most lasting faults were not tried.

### Changed tests

We read the changes to existing tests since 976f7fa3. None was deleted to hide a failure, and no fault test's limit was eased.

- The tiling's unit tests expect the new shapes, as exactly as before. One is narrower: the grid of six axes now has halos of width 2, and width 1 is no longer tested there.
- Two tests, in `test_fusion.py` and `test_terms.py`, have larger fields for the new tiles, with the same assertions.
- `test_bad_input.py` expects `.nc4` to be refused, since `.nc` now works.
- The tests of rebuilding a library and of adding to an input at an export assert more.
- The simulator's staggered plate uses a more general kernel. Seeds 800,000 to 899,999 of each million now run other and shorter programs; no test had named one.

### Repeated after the fixes

Commit ade322f1 has [a check before each change to a file](undoing-files.md#a-worker-that-wakes), a fix to ghost zones and a change to moves.
**No check found a break in 617 faults there. Five seeds held, with 511 of them, and one has no verdict.**
All six ran once, side by side, with `--minutes 3 --lasting none` and a development build, on one host whose load reached about 200.

| Seed | Shape | Cores a worker | Models | Faults | Verdict |
|---|---|---|---|---|---|
| 33201 | apart | 4 | The default lanes | 167 | Held |
| 33301 | apart | 2 | `filed` | 67 | Held |
| 33302 | shared | 2 | The default lanes | 106 | None: a doctored record was missed |
| 33303 | five | 2 | `filed mpi zoned driven` | 102 | Held |
| 33304 | four | 2 | `filed fold graph forced` | 90 | Held |
| 33305 | three | 1 | `driven mpi filed laden` | 85 | Held |

79 jobs finished. 25,852 values and 831 fetches were compared with NumPy, and 1,933 checkpoints and 215 rollbacks with the disks.

Seed 33302 missed `recovery_uses_an_unacknowledged_checkpoint_after_one_has_failed`, which turns a save into a rollback. It picks a save that no event had passed.
The check also counts a later task as a sign that a checkpoint was acknowledged, and it found such a sign here. The two disagree still, and the seed was not run again.

That seed 33201 held does not prove the fix: timing differs between runs, and no log shows a refused change.
`test_a_worker_that_wakes_after_it_was_replaced_begins_no_change` forces the order. It fails on c5a15a71, and passed five times of five with the check.
A variant in which the worker wakes after the job's end fails with the check too, since the store is gone by then: the worker overwrote the job's result, with no error.

## The twenty-first audit

It followed zones, leases and recalls, bounded moves, cheaper saves, read-only views of inputs, and the engine without a lock. **In 769 faults on 4f84e802, no answer was wrong,
no commit was undone, no checkpoint was lost, nothing panicked and no job stalled for over 22 s once faults had settled. It found two bugs.**
Six seeds ran side by side for about five minutes each, with a development build, on one host of 32 CPUs whose load was 140 to 320.

| Seed | Shape | Cores a worker | Faults | Breaks |
|---|---|---|---|---|
| 32101 | apart | 4 | 178 | 0 |
| 32102 | shared | 2 | 162 | 6 |
| 32103 | five | 3 | 157 | 0 |
| 32104, with no job that uses files or large partitions | four | 8 | 123 | 0 |
| 32105 | three | 1 | 133 | 7 |
| 32106, with five kinds of lasting fault and no storm | apart | 4 | 16 | 2 |

Of 110 jobs, 87 finished. All but two of the rest were cancelled on purpose. 47,988 values, 1,167 fetches and 370 exports were NumPy's. 2,620 checkpoints were checked against the disks,
and 308 rollbacks against those. Two jobs lost a provisional checkpoint, and both went back. Before that, seeds 32002 and 32004 had no break in 239 faults on 7f32fd1c, which has the old engine.

### The breaks

| Count | Seed | What happened | Cause |
|---|---|---|---|
| 1 | 32102 | **A bug: a checkpoint was saved with a pack in one zone** (promise 80). Machines of both other zones held its other packs. It began 39 ms after a new leader took over, and was acknowledged 104 ms later. The next replaced it after 0.2 s | Inferred from the code, and not reproduced. `Spread::unavoidable` is worked out only at each heartbeat. A new leader's first finds few nodes or none, and until its next, both the copysets and the acknowledgement skip the rule |
| 2 | 32106 | **A bug: a sound resume was refused** (36, 72). Each export was cut at a `job.wait()` after which the script replaces an input. The resumed script replaced it again, and its first task was refused for reading it. To put the file back, as the error advises, cannot help | A script of 20 lines shows it with no fault, with `mv` or `os.replace`. With declared state, or an export two steps later, it resumes rightly. We infer that the driver still counts as repeating its record, and so never states the change (`state_uses`). Exports have named inputs since 633247e9 |
| 5 | 32102 | A resumed job seemed to pass its cap of 4 s | A false alarm. It had saved its set-up, which the event calls iteration 0, and the check counted from there. The tasks' log shows that it went back to its import at 27, so at most eight steps of 0.15 s were unsaved |
| 7 | 32105 | A save seemed to hold an old step, and its packs to be deleted | A false alarm. It inherited a provisional checkpoint of its own iteration, whose packs were sound, tagged rightly and on three machines 57 ms before the acknowledgement. The deleted packs were the previous save's. The check refuses a provisional checkpoint at a step with no wait. This one followed a change of leader with a machine cut off, and we did not establish what asked for it |

Neither false alarm's check was changed.

### What changed in the audit

Promises 80 to 85 are new, and so are `--cores`, the checks `zones` and `recalls`, and a fault that slows a capped job down and takes its leader away.
That fault struck 28 times on 4f84e802, and 27 times before. No event shows a recall, so we cannot say how many there were. In one, a job ran five slow steps, stood still for 7 s, and went on from a checkpoint at that place once it had a leader.
`recalls` counts only the slow steps, so it is lenient: 2 of 165 began with the cap used up by its measure, and 7 of 373 before.

The audit has no durable machine, and does not check that a notice costs no rollback, what `status` says would survive, or a move's memory. Most kinds of lasting fault were not run.

Both bugs were then fixed, each with a test. The inventory works out which losses can be avoided whenever a node connects. A driver that has come to the end of an export's record states its changes to files, although the fields are not loaded yet.
Under plain `python` a program's change is not seen, so such a resume should still be refused there; that was not tried.

### Repeated after the fixes

**In 594 faults on 0a5c5bf8, no answer was wrong and no checkpoint was lost, but a script with no fault showed that the second fix let a wrong answer through.**
Seeds 32102, 32106, 32201 and 32203 to 32205 ran for about three minutes and gave 434 faults, so 32206 to 32209 ran one storm each. None had a lasting fault.
30,648 values and 745 fetches were NumPy's. 1,730 checkpoints and 225 rollbacks were checked, and none of 17,335 packs lay in one zone. The script of the refused resume is now right in all four forms.

| Count | Seed | What happened | Cause |
|---|---|---|---|
| | A script | **A bug: a resume gave 80 for 44, with no error** (36, 72). The script adds to an input where its export was cut, and an earlier resume had done so already | Any stated change took the place of the version that the export names. We infer that it was refused before the fix, unless the script declared its state. 191f8e7d excepts additions, so such a resume is refused, even if it is sound. No faults were run on that commit |
| 1 | 32102 | A retry seemed to go back to 149, before the input changed at 150 | A false alarm. The checkpoint was cut at that wait, and its event names the step before. The tasks' log shows that step 149 ran once, and that the retry began with 150 |
| 3 | 32209 | A driver died of SIGTERM, so its job stood for 95 s and never ended. The run was stopped early, and its record checked | The audit sent no such signal then, and does not restart a driver that it has not harmed. The job was suspended with its work saved, as promised. Another test run on that host was being stopped by a list of process ids in that second, and we infer that one id had been reused |

In seed 32207 the checks held, but missed one doctored record, `recovery_uses_an_unacknowledged_checkpoint_after_one_has_failed`. That was not diagnosed. No check was changed.

## The twentieth audit

It followed the ledger of files, the undoing of tasks' writes, and three changes to checkpoints. **In its two waves no answer was wrong, no commit was undone and no checkpoint was lost.
The first wave found one bug, and the trials before it found four, one of them a silent wrong answer. All five are fixed.** All ran on one shared host of 32 CPUs, with release builds.

| | First wave | Second wave, after the last of those fixes |
|---|---|---|
| Commit | 2bccd44f | 35a3505e |
| Seeds | 31101 to 31107, side by side on all five shapes, for 10 minutes | 31109, for 3 minutes |
| Faults, and jobs | 1,342 among 414 | 103 among 22 |
| Lasting faults | 47, of all 22 kinds | 1 |
| Finished jobs, values, fetches and exports that were NumPy's | 319; 121,078; 3,201; 921 | 22; 6,227; 331; 76 |
| Checkpoints checked against the disks; those saved during a drain | Over 5,100; 157 | 383; 0 |
| Rollbacks; jobs that lost a provisional checkpoint and went back, of those that had to | 581; 4 of 4 | 101; none |
| Jobs whose tasks write files; their rollbacks for a lost worker; those that failed | 50; 99; 6 | 15; 53; 0 |
| Breaks | 41 | 1 |

Seeds 31106 and 31107 had no storms, and 31104 and 31105 mostly ran jobs that use files. Each had its own list of lasting faults, and 31105 none.
The second wave only killed workers, nodes and drivers, under jobs that use files. So the other changes between the two commits met few kinds of fault.

### Bugs

| Found in | What happened | Since the fix |
|---|---|---|
| Seed 31001, on 1dbc23ea | With no fault, a resume put an input back rightly, and its first task was then refused for reading it | Not seen again |
| 31002 | A submitted job failed because its restarted driver reached no leader as it opened the job. It waited 45 s at most | Jobs outlived a pause of all controllers for 70 s |
| 31006 | A resume from an export updated a task's file a second time, and gave 25 for 19 with exit code 0 | Refused with the file's name, 33 times of 33. The remedy was not tried |
| 31014 | With any `LD_PRELOAD` on the nodes, a submitted driver's rerun was refused. Shortening that variable left a tail in `/proc/self/environ`, which counted as a variable that the script had removed. We first blamed the recorded `LD_PRELOAD`, wrongly; printing both fingerprints showed the cause | Not seen again |
| 31101, 31102 and 31104, on 2bccd44f | A Python host outlived its killed worker by up to 40 ms. The library let its calls through once the observer was gone, so its last writes had no copy, and the replay found a file too many or too few. Six jobs failed. Eight tries to get a silent wrong answer from it gave none | The second wave |

### The breaks

| Count | Cause |
|---|---|
| 8 | The last bug above |
| 4 | Stalls that the documents admit: X1, X2, X4 and X5 |
| 4, and the second wave's | Rollbacks to a checkpoint that no event had announced, before the job had gone on from it. Each was newer than the saved one, held the right step and had reached three disks. We take them for provisional ones, but the record cannot show that they were acknowledged |
| 1 | A resumed job rolled back to its import, which the event calls iteration 0. It ran no step before the export's |
| 19 | Saves of three jobs inherited packs of provisional checkpoints, where the checks did not look. Those packs were on three machines at each acknowledgement |
| 4 | A driver that was to replace another came after the job's end, and began a new job, which was refused the old one's output |
| 1 | A paused controller ended by SIGHUP in the second in which the shell that had started the audit exited. We blame that shell, and did not reproduce it |

The trials of seeds 31002 and 31006 also had stalls, late repairs and unfinished jobs, while the host's load was near 800 and the controllers' log took up to 10 s to commit. We did not trace each of those.
A job with two writing launches in each step then took about 4 s a step, against 0.2 s at a load of 80, since its driver waits for each.

### What changed in the audit

Promises 71 to 79 are new. The audit had no task that wrote a file of its job, no state large enough for a cheap wait, and no fault that took away a provisional checkpoint.
It now has the models `filed` and `laden`, three more faults, the check `falls_back`, and a trial of a resume beside later files.
Its own flags and log got names that begin with `.stencil`. Otherwise they would be changing inputs, and every launch would be waited for.

- **`staying` allowed a second too much.** It counted copies made up to 1 s after the acknowledgement, which is time enough to repair a small pack. It now allows 50 ms, and a new fault drains a machine while saves wait for its disk.
  On 2c8e4fa, eight such faults gave 51 breaks in 64 checkpoints. On this release there were none.
- **The checks of the two new models were changed after the first wave.** A doctored record showed that they admitted a provisional checkpoint at any step, and they now need a cause for a wait.
  They also find a constant field that a provisional checkpoint wrote, which ends 12 of the 19 breaks above. The table has the counts from before. No second model has read these changes.
- **Some falsifications falsified nothing,** since they chose a rollback that was lawful anyway, or already reported. They now choose others. Each of the 65 is caught in some record of the first wave, and none is missed.

It never met X23, a paused worker's late write, though one trial paused machines 54 times under writing jobs. Its model leaves only microseconds for that, so this shows nothing.
It does not check 76 to 79, most of 75, or drivers under plain `python`.

### The ocean

On 1dbc23ea, the Fortran example ran 1,000 steps on a local cluster of four machines. A worker was killed at step 224, the leader at 413, and one of each at 649. Its digest was MPI's, 02911a18…d375.
`test_ocean.py` had killed only a worker, and now kills the leader too.

## The nineteenth audit

It had two waves, each on all five shapes at once, on sixteen CPUs of a host whose load average passed 250, so few jobs ran. **In neither was an answer wrong, or a commit undone, and we found no checkpoint lost. The first found one new bug, which is open.**

| | First wave | Second wave, after the last fix |
|---|---|---|
| Commit | 685f27a | 6799a9e |
| Seeds | 30085 to 30089, for 8 minutes | 30090 to 30094, for 9 minutes; and 30095, with only jobs that read files, for 8 |
| Faults, and jobs | 687 among 70 | 1,191 among 117 |
| Kinds of lasting fault, of twenty | 13 | 14 |
| Finished jobs, values, fetches and exports that were NumPy's | 51; 28,863; 730; 408 | 87; 50,541; 1,057; 418 |
| Checkpoints checked against the disks | 1,732 | 2,177 |
| Controllers on empty and old disks | 11 and 13 | 11 and 39 |
| Breaks | 5 | 19 |

- **Two were [*flapping holder*](bugs/new-flapping-holder.md),** in seed 30089: stalls of 75 and 88 s, which the checker files under X6. The second wave did not have that fault.
- Two were stalls that the documents admit, X1 and X5. The second wave did not have those faults either.
- One, in seed 30089, was a false alarm. A resumed job saved its set-up as iteration 0, and then committed its import as iteration 40, which the check of the cap took for work.
- Seventeen, in seed 30095, were false alarms about two saves that wrote no packs of their own. The checks allow for that only at a step where an input changes, so they blamed the older packs, and their deletion.
  The record shows newer packs, of the checkpoint just before each, on three disks before the acknowledgement, and they stayed.
- Two more in seed 30095 were false alarms too. After `fewer than three machines` were up, jobs rolled back to iterations 250 and 124, when the last saves that they had announced were of 125 and 50. Packs with the right steps had reached three disks 2 s before, and a second reader showed from the code that a job resumes only from an acknowledged checkpoint, so these were provisional ones. The check still reports them. Neither went to an older checkpoint, and every answer and input of that run was right.

No check was changed, and no run was repeated.

The eighteenth audit's directed checks, but for Slurm's, were repeated on 685f27a only, and 206 held. Those that had shown *unsent settings*, *lasting settings*, *late write* and *lost prints* now hold. *Harmful patch* remains, and so does the time for choosing what to move (3.9 times, against our limit of three).
Promise 12 gave what it did in the seventeenth audit.

Promises 42, 57 and 69 were not checked, nor the memory of 52. Promises 43, 55, 56, 58, 61, 63 to 66 and 70, and the unlike machine of 12, were not checked on the last commit.

Of the 206 cases that first showed bugs, 189 held on 685f27a, among them all 188 that had on cb6ec92, and that of a slow export. One of them, `state_check_misses_carried_variables`, held only in a second run: in the first, with a load average above 150, its control job of a few seconds ended with the right answer but without its export. It held on 907e83f too. No other case was repeated.
The nine that showed a known issue in the seventeenth audit did so again. Leader 20, saved 30 and the case of crowded checkpoints again failed in their set-up, and gave no verdict. Five need gigabytes of disk, so four were left out and one was stopped.

The simulator ran 65,000 new seeds: 25,000 from 109000000 and 25,000 from 110000000 before the last two fixes to the controller, and 15,000 from 111000000 after them. Four stalled, and none gave a wrong answer.
Seeds 109005429, 109017243 and 110004179 led to those two fixes, and now pass. [Seed 111007566](bugs/simulator-nowhere-to-go.md) still fails.

## The eighteenth audit

It ran on 907e83f, on ten CPUs of a host whose load average passed 130. Seeds 30077 to 30084 covered all five shapes and all twenty lasting faults, in six runs of 8 to 10 minutes and two of about 4. Seed 30082 had only jobs that read files.
**In 1,359 faults among 301 jobs, no answer was wrong, no checkpoint was lost, and no commit was undone.** 226 finished jobs, 110,212 values, 2,537 fetches and 704 exports were NumPy's,
and 3,624 checkpoints were on three disks. Controllers came back on 28 empty and 36 old disks. The four breaks were stalls that the documents admit: X1, X2, X4 and X5, once each.

**Directed checks found five bugs, three of which give a wrong answer with exit code 0.** They are samples, on local clusters of real processes, and repeat and extend [the fourteenth audit's](#the-promises-that-no-audit-had-checked).
All but Slurm's ran at least twice. Earlier commits were not compared.

| Promise | What was done | Verdict |
|---|---|---|
| 42 | The project's own 17 scenarios, on a real Slurm of four nodes | Held |
| 43 | `up` after none to five deaths, and after lost folders; `up`, `down` and `recover` killed halfway; a renamed folder; all three controllers replaced under one driver, each with a fault; a lone one replaced | Held, with right answers |
| 55 | 16 to 4,096 partitions on four workers; again after a failover and a rollback; 64 times the tasks in iterations of one length | Held: the same messages and bytes at each size, and the same CPU within a tenth |
| 56 | `bench patch` with up to 384,000 partitions; moves in running jobs, with faults | Bytes held. Time held, but for choosing what to move: 30 of them took 1 ms from shares of 20, and 4 ms from shares of 320, which missed our limit of three times. The leader's part took 5 to 12 ms from 1,280 and from 12,800 alike, as [leader 22](bugs/leader-22-patch-walks-whole-shares.md) leads one to expect. For named partitions it took under 1 ms. Patches were not compared with rebuilds |
| 58 | A worker slowed threefold, a new machine after a failover, a spare, an even job, an ocean, and moves that make tasks slower | **Broken:** [*harmful patch*](bugs/new-harmful-patch.md). The rest held |
| 61, 63 | The client's certificate for every service on 11 ports; what a submitted driver holds; paths with `..`; the dashboard's methods, hosts, token and markup, in a browser | Held |
| 64 | 15 kinds of captured data, with faults; 12 undeclared changes; 20 settings, changed by the driver and by a task | **Broken** for eight settings: [*unsent settings* and *lasting settings*](bugs/new-unsent-settings.md) |
| 65 | Set-up calls and scratch, with faults; ten kinds of state; rebuilt headers, templates and linked libraries, with faults; alarms, limits and modes after jobs that finish, fail or are cancelled | Held |
| 66 | 45 wrong calls, with faults; 23 ways to write an input; endless loops | **Broken:** [*late write*](bugs/new-late-write.md). The rest held |
| 70 | NaNs in ten layouts; saved tasks; `--debug` and the shares, with faults; prints in three languages | **Broken:** [*lost prints*](bugs/new-lost-prints.md). The rest held |

Promises 12, 57 and 69 were not checked again, and neither the simulator nor the cases that first showed bugs were run.

**Four faults of the audit were mended.** No run was repeated, and all eight records were checked again with the final checks.

- Moves were checked only in jobs that had ended, and in seed 30071 none had. That is why it missed two doctored records. It now catches both, and that seed's 25 moves hold.
- A rollback to a provisional checkpoint now needs a sign that it was acknowledged, and none may go back beyond a wait that the job has passed. Of the saves of seeds 30061 and 30082, doctored into rollbacks, 1 of 274 and 2 of 554 still pass, where 10 and 12 did.
  In those three the job had gone on from that step, or had said that it would. A first draft did not count such a notice, and raised one false alarm in seed 30082. All 35 true rollbacks of that kind pass.
- A node that is started on an empty folder just before its disk is filled may refuse to start, if it says why. That removes the false alarm of seed 30058, and two more doctored records show that other exits still count.
- The checks crashed in seed 30082, on an edited driver that was killed before it had said anything.

## The seventeenth audit

It had two waves, each on all five shapes at once, on sixteen CPUs of a host whose load average passed 150. **In neither was an answer wrong, a checkpoint lost, or a commit undone. The second found two new bugs, which are open.**

| | First wave | Second wave, after the last fix |
|---|---|---|
| Commit | 420c544, merged with 39707ce | cb6ec92 |
| Seeds | 30063 to 30067, for 10 minutes | 30068 to 30072, for 11 minutes; then 30073 and 30076, for 4.5 |
| Faults, and jobs | 1,188 among 189 | 1,260 among 276 |
| Lasting faults, of twenty | 18: no frozen kernel process, and no disk that stays full | All |
| Finished jobs, values, fetches and exports that were NumPy's | 140; 69,024; 1,861; 315 | 204; 99,217; 2,439; 461 |
| Checkpoints on three disks | 2,709 | 3,131 |
| Controllers on empty and old disks | 18 and 39 | 15 and 51 |
| Breaks | 14 | 19 |

- **Fifteen breaks were [*backups of replaced voters*](bugs/new-backups-of-replaced-voters.md), which stopped seed 30071 for good** in its first storm. Two controllers of three were restored from before their last start on an empty folder, and none led again.
  The two short runs were added for the lasting faults that it never reached. Its checks also missed two doctored records, both of moves, and we did not find out why.
- **One was [*unread refusal*](bugs/new-unread-refusal.md).** In seed 30068 a submitted job failed, since its driver was refused on a node whose disk had just hung.
- Seven were stalls that the documents admit: X1, X4 and X5 once in each wave, and X2 in the first.
- Ten, in seed 30065, were commits of one job beyond its cap while one machine of three was dead. It had said that it could not save. That is X15, and *leader 20*.

Scripts show both new bugs on cb6ec92. By reading, c052d20 has both causes, but the scripts were not run on it. *Slow leader* did not recur: in seeds 30064 and 30065 the leader's machine got the delay, and another controller took over.

The sixteenth audit's check of promise 12 was repeated on both commits. Of 16 kernels beside an unlike machine, 11 gave the driver's bits, among them all that had not. For four that machine gave the same bits, and one script was rightly refused for a complex field.

Of the 206 cases that first showed bugs, 188 held on cb6ec92. None was repeated after a verdict.

| Cases that did not hold | Why |
|---|---|
| Nine: the prints of driver 23, driver 28, rest of driver 33, hangs 7, hangs 8, leader 16, log 11, log 22, and log 16 without `--join` | As in the fifteenth audit |
| Four, with no verdict: leader 20, saved 30, and those of crowded checkpoints and of a slow export | Their set-up failed, as that of the first three did in the fifteenth audit. We did not look into it again |
| Five, with no verdict | They need gigabytes of disk, so three were left out and two were stopped |

Promises 42, 43, 55 to 58, 61, 63 to 66, 69 and 70 were not checked, but for what those cases touch. The simulator was not run.

## The sixteenth audit

It ran on 719331f, on ten CPUs of a host whose load average passed 170. Seeds 30056 to 30060 covered all five shapes and all twenty lasting faults, for 12 minutes each, and 30062 had storms only.
**In 1,533 faults among 311 jobs, no answer was wrong, no checkpoint was lost, and no commit was undone.** 246 finished jobs, 124,665 values, 3,179 fetches and 636 exports were NumPy's,
and 3,886 checkpoints were on three disks. Controllers came back on 9 empty and 53 old disks, and 8 waits for a copy named a holder. Seeds 30057 and 30062 held every check. The others reported nine breaks.

- Four were *slow leader*, in seed 30060.
- Four were stalls that the documents admit: X1, X2, X4 and X5, once each.
- One was a false alarm, in seed 30058. A node's disk was filled 60 ms after it was started on an empty folder, so it refused to start, and said why. The check of promise 51 did not count that as harm, and stays as it was.
  In a directed check, the only holder of a checkpoint did start on a full disk (a `tmpfs`), and its job went on.

**Directed checks found five new bugs, four of which give other bits with exit code 0.** They are samples, on local clusters of real processes.

| Promise | What was done | Verdict |
|---|---|---|
| 12 | 17 kernels beside a machine with an imitated older processor and other packages. For four, that machine gave the same bits | **Broken:** [*package's dependency*](bugs/new-packages-dependency.md), [*hidden complex*](bugs/new-hidden-complex.md), [*maths through ctypes*](bugs/new-maths-through-ctypes.md) and [*sign of a NaN*](bugs/new-sign-of-a-nan.md). Set-up functions, captured complex arrays and normal draws held |
| 57 | Nine ways to declare gigabytes on workers of 200 MiB; 64 MiB a worker, saved each second; a fetch by a stuttering driver | **Broken:** [*rest of constant field*](bugs/new-array-fills-the-driver.md). Workers took 173 MiB of 241 allowed, and stores 6.03 times the state. The leader grew by 74 MiB for a fetch of 192, which again cannot confirm the 32 MiB |
| 19 | Every holder was killed, and one disk came back in another folder: under its own name, a new one or another node's; after a failover or a new driver; and after a corrupt one | Held, six times of six. All were on one host |
| 69 | Programs that kernels and submitted drivers start or wait for; frozen processes at a cancellation and at `down`; killed temporary clusters; another cluster's folder; a store in memory; six of the tests of earlier exports | Held. *Program of a kernel* and builds that differ were not tried |
| 9, 10 | Ghost cells at walls, and histories, with three rollbacks | Held |
| 23 | Two drains beside a failed and a suspended job, with pages. Both jobs then finished from one machine | Held |
| 32 | Five damaged logs, of leaders and followers, under a running job | Held |
| 34 | A driver was killed after steps had changed an undeclared number, or a list in a dictionary | Held |
| 49, 50 | A machine that stutters; three paused leaders | Held: 17 s with no rollback, and under a second |

Promises 42, 43, 55, 56, 58, 61, 63 to 66 and 70 were not checked, nor the memory of 52 or drivers' statements under 28. The simulator was not run.

**The hundred breaks of seed 30051 broke no promise.** Being documented would not excuse them, so the record was read again against the list.
Promise 16 lets a checkpoint go once a newer one is acknowledged, and does not ask for an event. All 30 newer packs were on three disks from 11 s before the deletion until the next announced save. That they were acknowledged is inferred from their export.
The ten answers of `status` showed no checkpoint, never an earlier iteration, so 24 and 25 held. In a directed check, a driver that was run again in that state waited, `why` named the machines, and the answer was right once one disk was back. The checks still report both.

**Three faults of the audit were mended first.**

- A loss of power everywhere is skipped if every host is busy, and a rule that nftables refuses no longer blocks later changes.
- A stall that a time with no leader explains is no longer filed under X7. The three of seed 30054 now have no exception.
- A provisional checkpoint is judged by the step that its words are tagged with, which the watcher of the disks now records. Earlier records have no tags, and keep their false alarms.
  Every saved checkpoint of the `forced` model must now hold its own step too, which is stricter. But after a job that reads files has said that it could not save, a rollback to a whole and right checkpoint passes, although nothing shows that it was acknowledged. A review confined that to the steps at which the input changes: of 274 doctored rollbacks in seed 30061, 10 still pass, where 21 did.

Seed 30061 aimed at that, with only such jobs, on three machines, and 150 faults that are not counted above. It had 15 rollbacks to a provisional checkpoint and one save that inherited from one.
The old checks report 15 breaks in it, and the new ones none. They catch seven more doctored records. Their first drafts raised nine false alarms, for checkpoints inside an iteration and after a full disk, so the same records were checked again. No run was repeated.

## The fifteenth audit

It ran on 826a7f5, for 17 minutes, with storms and all twenty lasting faults, on all five shapes (seeds 30051 to 30055), on one host of 32 CPUs with a load average of up to 313.
**In 1,730 faults among 350 jobs, no answer was wrong, no checkpoint was lost, and no commit was undone.** 257 finished jobs, 129,769 values, 3,248 fetches and 663 exports were NumPy's,
and 4,309 checkpoints were on three disks. Controllers came back on 22 empty and 69 old disks, and *learner ahead* did not recur. Seed 30052 held every check. The others reported 135 breaks, and the load explains none.

- **Seven were a new bug, *slow leader*,** although the checker files them under X7. In seeds 30054 and 30055 the leader's own machine got a delay of 230 ms each way, and no controller led for the 90 s that it lasted.
  The leader stopped serving at once, but nobody was elected, and in 30054 it led again in the same Raft term. From the code, its quorum's answers are too old for `has_quorum`, while its heartbeats keep the followers loyal.
  A script showed it in three runs of three, and held with the delay at a follower. It breaks promises 44, 46 and 50. No fix was tried, and earlier commits were not compared.
- **One was a new bug, *driver on an unlike node*.** In seed 30051 a submitted driver's machine was cut off, its successor on the only other machine in reach was refused, and the job failed, against promises 40 and 47.
  The audit's nodes differ in one environment variable, and its library calls `getenv`, so this is the cause of *rest of driver 33* with a worse end. Other such jobs went from node to node until they were back on their first. No fix was tried.
- Eight were stalls that the documents admit: X1 once, X2 five times, X4 once and X5 once.
- A hundred came from one partition of the network in seed 30051, which left the controllers with one machine. Two jobs' records were out of reach, so ten answers of `status` showed no checkpoint for them, [as documented](../docs/checkpoints.md).
  One then replaced its checkpoint of iteration 138 by an unannounced one of 142, as it may for an export at a restart point, and the check reported 90 deletions. The new packs had been whole on three disks for 11 s, and their export was right.
- Nine were the false alarm of [the eleventh audit](#the-eleventh-audit), in seed 30055. A checkpoint inherited a provisional one's packs, which were on three disks before the older ones went.
- Ten were the audit's own fault, and cost seed 30055 its last four minutes. A loss of power everywhere found every host busy, and nftables refused its empty list and every later change, so a cut among the controllers was never lifted. The audit stays as it was.

All of 50,000 new simulator seeds, from 99,000,000, passed on 2846587, with assertions on: 966 simulated hours, 4,146 evictions and 8,818 probations that ended well.
Between that commit and 826a7f5 only tests changed in Rust. Commit 1d7581a then moved code within the leader's review of health. On it, the first 1,000 seeds have the same fingerprint, and the audit was not repeated.

On 2846587, 193 of the 205 cases that first showed bugs held. The twelfth audit ran 87 of them, and of its eight that did not hold, leader 19 now does. One more was left out, since the suites have its successor.

| Cases that did not hold | Why |
|---|---|
| Driver 28, rest of driver 33, hangs 8, log 11, log 22, and log 16 without `--join` | As in the twelfth audit |
| Hangs 7, leader 16, and the prints of driver 23 | Known issues, which were open then too |
| Leader 20, with no verdict | Nodes now refuse its data folders, which are open to other accounts. With private ones it shows its known issue |
| Saved 30, with no verdict | As in the twelfth audit. A copy that pauses at the first connection held |
| The case of crowded checkpoints, with no verdict | Its set-up waits for a lone controller to list no witnesses, and so races with their choice. It held in the three runs that got past that |

38 of the driver's cases ran again on 826a7f5, with the same verdicts. Promises 12, 42, 43, 55 to 58, 61, 63 to 66, 69 and 70 were not checked, but for what those cases touch.

## The fourteenth audit

It ran on 971bc8e, with storms and all twenty lasting faults, on all five shapes (seeds 30046 to 30050), on one host of 32 CPUs with a load average of up to 326.
**In 1,574 faults among 204 jobs, no answer was wrong, no checkpoint was lost, and no commit was undone.** 144 finished jobs, 75,497 values, 1,877 fetches and 632 exports were NumPy's,
and 4,130 checkpoints were on three disks. Ten times, all or most controllers got logs from before an accepted request, and no answer contradicted it. The checks reported 57 breaks, and the load alone explains none.

- **44 were one new bug, which stopped seed 30047 for good** after 12 minutes. The leader was killed while a controller joined on an empty folder. Two logs were intact, but all three controllers then waited to copy the log, at a load of 244.
  A restarted voter elects nobody whose log is behind any that it has heard of, and that includes a learner's, which cannot stand. The run's disks were not kept, but a script that puts a learner ahead gives the same wait every time. It is called *learner ahead*, and has since been [fixed](bugs/new-learner-ahead.md).
- Eleven were stalls that the documents admit: X1 twice, X2 five times, X4 twice and X5 twice.
- In seed 30050 a new job was queued for 65 s beside a quarantined machine, at a load of 243. That is *long probation*, which has since been [fixed](bugs/new-long-probation.md).
- One was the false alarm of [the twelfth audit](#the-twelfth-audit). In seed 30050 a job that reads files rolled back to 40 with 37 saved. It had waited at 40 with only two machines up, which makes a provisional checkpoint. Its values and its export were right. The check stays as it was.

No job had to wait for a lost copy, so the check of promise 19 was not reached. For about a minute, *constant field* (below) took most of the host's memory.

### The promises that no audit had checked

These were tried one by one, on local clusters of real processes beside those runs. *Faults* here are kills of workers, nodes and leaders. They are samples, and five more bugs were new.

| Promise | What was done | Verdict |
|---|---|---|
| 12 | 37 kernels, beside a machine with an imitated older processor or another package, and 15 beside one with a preloaded maths library. Machines also came back unlike, across failovers | **Broken, with wrong answers:** *hidden maths*, *package of a kernel* and *preloaded maths*. Functions that a kernel names or captures gave the driver's bits, also after faults |
| 42 | The project's own 17 scenarios, on a real Slurm of four nodes | Held |
| 43 | `up` after none to five deaths, beside a paused node, and twice at once; `down` three times; the leader replaced at a new address; `recover` from one log. All were under a running job | Held, with NumPy's answers |
| 55 | 16 to 16,384 partitions on four workers, and 16 and 1,024 with a Python kernel | Held: 222 and 386 bytes an iteration at each size. The leader's CPU followed the time, not the tasks |
| 56 | `bench patch` from 6,000 to 96,000 partitions; moves in running jobs, with faults | Bytes held, and answers were right. Moving 30 took 1 ms, but 6 ms with 16 times as many on each worker, which is *leader 21* and *leader 22*. Patches were not compared with rebuilds |
| 57 | 96 MiB a worker, saved without a pause, with a kill and a move; a worker of 20 MiB; fetches by a stuttering driver; a job of 512 GiB | **Broken:** *constant field*. Workers took 278 MiB of 311 allowed, folders 6.02 times the state with their logs, and no move overfilled. The leader's resident memory grew by 65 MiB for a fetch of 64, and 74 for 512. That is bounded, but cannot confirm the 32 MiB |
| 58 | A worker slowed threefold, a new machine after a failover, a spare; three pairs of an even job | Held, within 0.6% of no balancer. No harmful patch was provoked |
| 61 | The client's certificate for every service on 11 ports; its file under the cluster's name; submitted paths with `..` | Held. A node's store accepts a client's greeting, and then drops it |
| 63 | Writing methods, other host names, no token, and markup in an error, in a browser with its content policy off | Held |
| 64 | 15 kinds of captured data and settings that change between launches, with faults and a killed driver; 12 undeclared changes | Held. The known issues were not tried |
| 65 | C and Fortran with scratch, set-up calls and rebuilds, with faults; state in statics; changed modes, limits and signals | Held |
| 66 | 22 wrong calls in one job, with faults; seven ways to write an input; endless loops | Held. Too deep a halo is refused at the first field, and a `read` of a missing file fails the job |
| 69 | Jobs that finish, fail or are cancelled; `down`; killed drivers; another cluster's folders; another version's greeting; a store in memory | **Broken:** *program of a kernel*. The rest held. Earlier releases' exports were not tried |
| 70 | A NaN in a masked field with levels, and `--debug`, with faults; prints; 39 samples of the shares | Held. With faults, one step's prints, 5 of 250, were only in the nodes' folders |

## The thirteenth audit

It followed [the fix for a lost Ctrl-C](bugs/new-guards-swallow-ctrl-c.md), on ce04913, with storms only, on three shapes (seeds 30041 to 30043). In 459 faults among 125 jobs, no answer was wrong and no checkpoint was lost.
The one break was the known issue *early wait*. That fix was later narrowed to `KeyboardInterrupt`.

## The twelfth audit

It ran on 82ef023, with storms only, on all five shapes (seeds 30031 to 30035), on one host of 32 CPUs with a load average of up to 162.
**In 1,324 faults among 222 jobs, no answer was wrong, no checkpoint was lost, and no commit was undone.** 174 finished jobs, 104,023 values, 2,088 fetches and 467 exports were NumPy's,
and 2,410 checkpoints were on three disks. The longest stall after a storm was 52 s, which a new job spent in the queue. Three seeds held every check, and two did not. The host's load caused neither.

- **Seed 30034 met the false alarm of [the eleventh audit](#the-eleventh-audit), and a second of its kind.** While two disks of four were full, a job that reads files took a provisional checkpoint of iteration 50, with one copy.
  The next inherited its packs, which were whole on three disks before the acknowledgement, and those of iteration 25 went 0.2 s after it. With the right packs in their place, the nine reported deletions vanish.
  The check of promise 17 also objected that the job had rolled back to 50 with 25 saved. That is newer, and [what a provisional checkpoint is for](../docs/checkpoints.md). The job's answer was right.
- **In seed 30035, `stencil wait` exited with 3 for a job that had finished.** It was started as the leader's machine was paused, and no controller led for the next 12 s.
  It waits through an outage only once it has found its job, and before that gives up after 10 s, as on c052d20. It said truly that no controller led, and the job was unharmed. The check of promise 40 allows no such exit. It is now the known issue *early wait*.

Of 47,600 new simulator seeds, from 98,000,000, one failed. In 98036790 a job of two partitions [is still committing when time runs out](simulator.md#seeds-that-outlast-the-simulators-patience), at least every 19 s.

Of 87 cases that first showed bugs, 79 held. Seven show known issues: driver 28, the rest of driver 33, leader 19, hangs 8, log 11 and log 22, and one that replaces a lone controller [without `--join`](bugs/log-16-lone-replacement-founds-a-cluster.md).
That of saved 30 had no verdict: its pause now comes after the request is sent, so the other export is refused. A copy that pauses at the first connection held.

Promises 12, 42, 43, 55 to 58, 61, 63 to 66, 69 and 70 were not checked, but for what those cases touch. There were no lasting faults, so the storms checked 44 to 50 only after healing, and never gave most controllers logs from before an accepted request on purpose.

## The eleventh audit

It ran on 80c38b6, with storms only, on all five shapes (seeds 30021 to 30025), on one host of 32 CPUs with a load average of 130 to 360.
**In 1,024 faults among 61 jobs, no answer was wrong, no checkpoint was lost, and no commit was undone.** 45 finished jobs, 23,829 values, 690 fetches and 314 exports were NumPy's,
and 1,928 checkpoints were on three disks. The longest stall after a storm was 36 s. All of 13,600 new simulator seeds, from 93,000,000, passed.

**Seed 30025 failed one check, and the check is wrong.** While one disk of three hung, a job took a provisional checkpoint of iteration 175. Once the disk was back, the next was saved at that iteration, and inherited every pack from it.
Those were whole on three disks before the acknowledgement, and the packs of iteration 166 were deleted 0.14 s after it. But `History.saved` in `check.py` knows only announced checkpoints,
so it took the old packs for the inherited ones, and reported six deletions. With the provisional packs in their place, the same record has no break. Two more readers found the same in the record.

The check stays as it was, so this false alarm can recur. We tried three versions that follow provisional checkpoints. Two were weaker, since they also trusted packs of a checkpoint that had failed or been rolled back,
and the third missed one of its own doctored records. A sound one needs events that announce provisional checkpoints by number.

Promises 12, 42, 43, 55 to 58, 61, 63 to 66, 69 and 70 were not checked. There were no lasting faults, so 44 to 50 were checked only after healing, and the known stalls were not tried.

## The tenth audit

It repeats the ninth with new seeds, after further [fixes](bugs/README.md), on one host of 32 CPUs with a load average of up to 400.

| Commit | Run | Result |
|---|---|---|
| c8e51e4 | Seeds 30001 to 30005, with 977 faults | Six stalls |
| 53668bf | Seeds 30006 to 30010, with storms only and 899 faults | Every check held |
| c8e51e4 | 18,000 new simulator seeds: 15,000 from 90,000,000, and 1,000 each from 90,990,000, 91,990,000 and 190,990,000 | Four failed |
| c8e51e4 | 69 cases that first showed the bugs which had been fixed since 656aea5 | 66 held |

**No answer was wrong, no checkpoint was lost, and no commit was undone.** In all, 108 finished jobs, 55,739 values and 620 exports were NumPy's, and 3,818 checkpoints were on three disks.

- **One bug was new,** and came from [the fix of saved 20](bugs/saved-20-third-disk-holds-a-job.md). For two minutes after one disk of three had been full or late, it was sent no pages, which got their third copies only by repair, 5 s later.
  Seeds 90012158 and 91990892 showed it, and so did real processes.
- Four stalls were known issues, and broke promises 44, 45, 48 and 50: three times a controller was lost with four witnesses, and once tasks stuck on two workers.
  So were the other two seeds, which fail on 656aea5 too. In 90006174 a job of two partitions is still committing when time runs out, and in 91990970 a machine with a delay of 234 ms stays in.
- Two stalls of one job, of 61 and 63 s, were false alarms. It was repeating 90 and 97 iterations, at about the speed of its first pass. Promise 45 allows for that time, and the check does not. It was left as it is.
- Of the three cases that did not hold, one wants `--check` to compare prints, which the contract rules out, and one replaces a lone controller [without `--join`](bugs/log-16-lone-replacement-founds-a-cluster.md).
  The third had no verdict, since its job of 4 s ended before it could be exported. It held when it was run again. One more was left out, since it needs 28 GB of disk.
- The job that stayed queued in the ninth audit got a script, and [was later fixed](bugs/new-long-probation.md).

**The change to the Slurm test in 662cd06 is as strict.** The driver is killed at the same point, and the same is asserted. The old order hung because its kernel waited for what a later command
brought about, and such a command now [waits for the kernel](bugs/driver-17-files-read-too-early.md). A script like that finished on 656aea5, but it hangs in plain Python too. The contract now says so.

Promises 12, 42, 43, 55 to 58, 61, 63 to 66, 69 and 70 were not checked. The runs were too short to meet every lasting fault, and later commits were not audited.

## The ninth audit

It used [the black-box audit](../testing/audit/README.md) on all five shapes of cluster, on one busy host, after [the first fixes](bugs/README.md) of the bugs in c052d20.
It added edited, stray and interrupted drivers, changing input files, moved and copied outputs, a majority on old disks, clocks that jump, and hung disks.

| Commit | Seeds | Faults |
|---|---|---|
| dbd5907 | 20271 to 20275 | 1,485 |
| a83b3b5, with storms only | 20291 to 20295 | 543 |

**No answer was wrong, no checkpoint was lost, and no commit was undone.** In the first set, 96 finished jobs, 58,414 values and 421 exports were NumPy's, and 3,061 checkpoints were on three disks.

- Trial runs found that the first fix for input files let an unproved checkpoint replace the saved one, and stalled on a hung disk. Both were mended before these runs.
- Promises 40, 44, 45, 48 and 50 were broken by [known issues](../docs/known-issues.md). Two cases were new: a capped job stalled for 72 s while one disk of three hung, and a job stayed queued as long behind a quarantine.
  Neither has a test of its own yet. Two smaller imitations of the hung disk did not show the first.
- Seed 20272 stopped for good after two controllers lost their disks. The fault had killed the third first, so it had probably destroyed every log that held some commits, and waiting was right. That was not proved.
  The fault now makes sure that the third has every commit, so it no longer tries one that lags.
- One controller died of a SIGKILL that the audit did not send. No cause was found.

Promises 12, 42, 43, 55 to 58, 61, 63 to 66, 69 and 70 were not checked.

## The eighth audit

It follows the restructured leader, jobs that start again, sleeping partitions, the new layouts and the fold, withheld answers, and output in shards. The last pass was of commit f7a49e0, installed as a user
would, on 12 CPUs of one busy host. **No answer was wrong, nothing saved was lost, and no job on real processes waited for an operator. Two simulator seeds miss the bound of promise 9, and are open.**

| Last pass | Faults | Result |
|---|---|---|
| Storms among jobs with both folds, `Bins`, array parameters, every layout, moving subsets and large fetches, judged by plain NumPy; and the ocean example, judged by its MPI version's digest | 153 | 34 jobs, 3,784 values, 13 exports and 1,243 records of output were right, and so were 389 records that xarray read meanwhile. 7 jobs were resumed from exports |
| The seventh audit's storm, with another seed | 62 | 16 jobs, 3,379 values, 15 exports and 90 records were right |
| Uneven jobs of 3.3 GiB, struck at their first commit or patch | 25 | 20 jobs were right, and no iteration or value was announced twice. They started again 20 times, and 13 jobs were struck just after that |
| A driver that cannot reach the stores is killed or replaced, alone or with the leader, two disks or everything | 25 | 12 jobs were right, and every driver got the same bytes |
| Records of 71 MiB, struck as one of their files appears, mostly in a job's first records | 102 | 40 jobs and their 320 records were right |
| Three soaks with layouts, dead fields and branches | 360 | Passed |
| The simulator, in six ranges from 50,000,000 | 9,000 new seeds | Passed |

An earlier pass, half an hour's commits before, had some 450 faults and 15,000 other seeds. Its two failed seeds fail on f7a49e0 too. The first [is fixed](bugs/leader-18-machine-returns-during-the-replay.md), and the second [is listed](../docs/promises.md#9-jobs-progress-with-no-operator):

- *51020574:* a machine whose link is mostly down passes its first probation between two outages. Nothing is committed for 89 s.
- *51981434:* the only machine left has a lasting delay of 232 ms, and nothing is saved. Replaying three iterations of loops on it keeps the job from committing for 89 s. The bound allows for computing, but not for round trips.

**One check was wrong.** It opened a running job's output with `consolidated=False`, and once found arrays of different lengths. The documented call reads the consolidated metadata, which is replaced at once. The check now
makes that call, and the guide warns of the other. **One message is wrong:** resuming an unchanged script with two outputs once said that `write_output` had other code. The answers were right.

The repair of `test_a_record_that_lacks_a_file_is_not_shown` was read, and is as strict as before. Both of its cases fail once the store's two checks for a missing file are removed.

It had no separate machines, real power losses, full disks, wrong clocks, pinned cores, submitted drivers, notebooks or Slurm, and only Python 3.11. It did not run the directed scenarios or `--check`, and did not measure promises 5 and 6.
The NumPy model of the layouts is the one in `python/tests`, and the ocean's output was compared with the reference run's. Exports of those two were opened but not compared. The audit's own scripts are not in the repository.

## The seventh audit

It follows the new records for halos, fused launches, the refining balancer, striped checkpoints, branches on the workers and the kernel contract. The last pass was of commit 656e8f6, installed as a user
would, on one busy host. **No answer was wrong and nothing saved was lost. Promise 9 was missed in three ways, which are open.**

| Last pass | Faults | Result |
|---|---|---|
| The audit's own C and Python jobs, judged by plain NumPy: land, automatic and many small tiles, fused launches, loops and branches | 198, of which 66 in a save and 47 at a patch | 40 jobs, 8,504 values, 35 exports and 200 records of output were right. There were 894 checkpoints, 53 rollbacks, 128 patches by the balancer, 5 undone, and 8 machines drained and wiped |
| Striped checkpoints of 1 GiB on eight machines | 24, such as two holders wiped in a save or at its acknowledgement | Right, and always resumed from the newest |
| Three soaks, with dead fields, and among them branches and Python jobs | 300 | Passed, after two repairs to the tests (below) |
| Eleven faults that had been reported against 46e52b2, and provisional checkpoints | 16 scenarios | Ten are fixed. In the eleventh `why` is now truthful, but the job still waits |
| 34 scripts from earlier reviews, and 22 new ones for the contract and `--check` | | Each was right, or failed loudly. Five need one declaration |
| The simulator, in 13 ranges | 23,400 new seeds, and 10,400 more with a last change to the balancer's undoing | Two failed, and one |

**What was open.** The first two are [fixed now](lost-work-cap.md#slow-start).

- *A capped job with long iterations commits late:* seeds 41001469, 40983691 and 40983789 stall for 72 to 103 s. Several iterations are granted before they prove slow. The checkpoint that the cap needs
  is cut beyond those grants, and nothing is committed until it is saved. The workers compute all the while.
- *Seed 40006630* stalls for 200 s. Its stuck task is ended on time, but both of its machines have been drained, so it has no worker until one is undrained. The check probably should excuse that. It has not been changed.
- *A controller that is lost together with four of seven witnesses* stops the job until an operator comes. That is [by design](witnesses.md#what-must-wait).

**What earlier passes found, with some 540 more faults and 20,800 seeds.** All of it is fixed.

| Found | By |
|---|---|
| After a link's goodbye, late records of an older connection were read from the middle of a frame, so payload passed for a frame. A link that its receiver had forgotten delivered a frame twice | Attacks on the records. Those on nonces, and by replay, reflection and splicing, all failed |
| A node with `--ports` that was restarted while its old worker was still dying exited for good | Killing everything, and restarting at once |
| The balancer left a partition on a machine four times as slow, beside idle ones | Seed 40000382 |

**Three tests were wrong.** The test of a peer that pauses as its connection is taken over still passed with the timeout removed, so it now has a bound. A soak corrupted a copy 2 ms after it was written, before
the disk's watcher had read it, and the check blamed the system; the fault now waits for the watcher. And the new check of copies had no list of dead fields for the Python model, so it reported 266 false violations. With
the list, the same records have none. The new check for seed 22803698 was read, and judged as strict as the old.

It had no separate machines, real power losses, full disks, wrong clocks, Fortran under faults, submitted drivers or Slurm, and only Python 3.11. The audit's own scripts are not in the repository.

## Four checks, reviewed

The model that read them had written neither the system of commit 46e52b2 nor these checks. The sixth audit had weakened the first three.

| Check | How it was weaker | Now |
|---|---|---|
| A simulated job ends within 1,200 s of healing | Any run that kept computing had unlimited time, even on one core of many | The limit grows only by what the simulator's own slowing of machines cost the job, and only if the job could not move to a quicker one of its machines. A run with no such machine has exactly 1,200 s. The conditions on idle time and repeated tasks stay |
| The excuse for a destroyed page of the record | Any destroyed page excused a wait for any other | Only the page that the driver has asked for |
| Copies on real disks | It believed the leader about which fields were dead | The reference run says which fields are dead in each iteration, by the rule that the simulator uses |

**Seed 22803698: the check was wrong.** The cluster has one machine with one core, which is paused for 2.14 s of every 2.35 s. The job committed nothing for 117 s, in which that core could run for 10 s.
The check already allowed for the time in which a job computes, but it ended each task when it was due, although a pause had frozen it. Counted properly, a task was under way for 115 of those 117 s. No scheduler could have done better.

Excusing every pause would hide a job that fails to leave a stuttering machine. So a pause counts as computing only if it holds up a task, and the cluster has no other machine.
With that change alone, the seed plays exactly as before on 46e52b2, and passes. A scenario shows both that such a job passes, and that it fails once it has no tasks to run.

The random jobs had also always had a cap on lost work. Further ranges of seeds now run the default policy; the earlier ranges play as they did.

## The sixth audit

It repeats the fifth after live moves, the swap for a spare and commits by time, on one host with a load average of 30 to 430. **No answer was wrong and nothing saved was lost.
Promise 9 was broken in two more ways, which are fixed, and two seeds missed its bound.**

| Run | Commit | Result |
|---|---|---|
| Three soaks of 210 faults | cc75508 | **All three failed**, as did a trial of 15 faults, since the check did not know dead fields. With that fixed, the same records have no violation |
| Three more of 210 | ac95403 with the first fix | Passed |
| Two of 105 | 009208c | Passed |
| The 52 scenarios | 009208c | All passed |
| 10,000 new simulator seeds, from 12,300,000 and 13,700,000 | cc75508 | **Four failed**: 12301357, 13702429, 12304635 and 12304842 |
| 5,000 more, from 14,200,000 and 15,600,000 | ac95403 with both fixes | **One failed**: 14200353 |
| 40,000 runs of the model check with excused voters | cc75508 | No violation in 176,756 commits |

The eight soaks had 899 jobs, 458 rollbacks and 32,732 answers. Three had a heartbeat of 100 ms and a failure timeout of 1.5 s. Two had 500 ms and 5 s, on four machines
shared with the controllers. All had Python kernels, automatic tiles, dead fields, live moves of 2 MiB partitions, and drivers that were killed and went on from declared state. In every other large Python job, a kernel
swelled once and was killed from outside. Kernels that do so every time failed their jobs by name in `cli/tests/crashes.rs`, under a real memory limit too.

### The seeds

| Seed | What happened | At fault | Now |
|---|---|---|---|
| 4201047 | The job had asked for one worker. That had one core, which other programs slowed fourfold. Tasks ran for 99.8% of the time | The test | It finishes after 1,777 s, with the right answer |
| 2400563 | Its two partitions were on machines slowed three- and fourfold, and it had turned balancing off | The test | The same, after 1,437 s |
| 12301357 | A drained machine could not reach its only replacement. The replacement was quarantined, and readmitted at once for want of workers. Six rollbacks | The system | Of two ends that are otherwise alike, the drained one goes |
| 13702429 | Every machine was drained, and a link broke. A rollback kept the blamed machine because it was drained, and so failed again until the link healed | The system | It is dropped like any other |
| 12304635 | Every copy of a page of the job's record was corrupted, and its driver said so. The end of a run allowed for that, but the check of liveness did not | The test | Both use one condition |
| 12304842, 14200353 | A stuttering machine was evicted after 15 s. The job then waited 45 to 48 s for its partitions, before it rolled back | The system | They stalled for 63 and 60 s. [The wait was limited](stragglers.md#machines-that-stutter) after the audit |

Each fix has a scenario in `sim/tests/sim/stragglers.rs`, with five rollbacks before it and one after. The first versions of both passed without the fixes, and were rewritten.
The wait in the last row grew with the unsaved work, so a shorter one would only have moved the failure to other seeds. Its limit does not depend on that work.

The simulator gave every job 1,200 s to finish, though it can draw jobs with more work than that. A run may now go on beyond that time, but only if tasks have been running for all but 120 s since the faults
were healed, and no more of them have run than the jobs have in all. Any other run fails when it did before.

The first two seeds also showed that the time of a save includes the wait for workers to reach it. With long iterations, a job then says that saving 40 kB takes 60 s, and advises more machines. We left that.

### Changed tests, reviewed

| Change | Verdict |
|---|---|
| Two survivors vouch for each other | We found no way to undo a commit. A new test restores a controller and its witness to before the excuse, and has it meet the excused one. They wait |
| Every wait for progress or a checkpoint holds the bound | Stricter, and a second `calm` does not restart the clock. The checkpoint itself still has 180 s |
| The simulator works out which fields may be left out | Stricter, but it accepts a field that is dead at any cut of the checkpoint's iteration. Left |
| Pages of the record must have three copies; `workers_die_all_the_time`; the rollbacks that the tests of links count | Stricter |
| The simulated links share an allowance for outages | Stricter, but a copy of the rule and not the production code. The test on real processes did not limit its rollbacks, and now demands exactly one |
| `losses.rs` no longer showed that the replaced worker ran a task after the second rollback | Weaker. Restored. The rest of it, and the soak, are as strict |
| `schedule.rs` follows the new rest after a long save | Weaker: nothing was too early after a rollback. It now has both bounds, and holds the rest after each save |
| `transfer.rs` no longer demands a slow write | Pacing is gone, and the throttle has its own tests. The rest is as strict |
| The test that cuts off every holder kills a worker if none stays cut off | As strict |

This auditor replaced three checks, and nobody else has reviewed them or the two fixes: the simulator's time limit, its excuse for a destroyed page, and the audit's check of copies.
That last now believes which fields a checkpoint leaves out, for jobs that declare dead fields and no others. On real processes, only the answers after rollbacks show that those fields were dead.

**Not tested:** separate machines, real power losses, native kernels in the soaks, the swap for a spare on real processes, and the planted bugs.

## The fifth audit

The first after witnesses, reconnecting links, stragglers, suspension and restart from state. It ran on one host, with a load average of 90 to 290 on
32 cores, so its times are pessimistic. **No answer was wrong and nothing saved was lost. Promise 9 was broken in four ways**, which are fixed.

| Run | Commit | Result |
|---|---|---|
| The 46 scenarios | 018fac5 | All passed |
| 52 scenarios, with every wait for progress now held to the bound | 30769dc | **One failed**: the last row of the next table |
| The same 52 | bb5fac5 | All passed |
| Five soaks of 120 faults: three (twice), four and five machines shared with controllers; one controller | Before 539c5f0 | Passed, but see below |
| 21,000 new simulator seeds, 9,000 of them with gray faults | 30769dc | **One ran out of time**, 4201047 |
| 3,000 more | bb5fac5 | **One ran out of time**, 2400563 |

Each commit is named as it landed. The binaries were built just before, and lack what others landed meanwhile.

The two seeds are not hangs. Each job was still computing and committing when the simulator's 1,200 s ended, and neither broke the bound of promise 9. We did not see them finish,
and left that limit alone. The soak with one controller failed once, because a paused node got `SIGHUP` at the moment that the shell which had started it ended, as
[once before](#its-two-failed-checks). It passed with the same seed under a shell that stayed.

| Wait | Fix | Test |
|---|---|---|
| Three machines with a controller and a node each; one dead, and another restarted | [The dead one is excused](witnesses.md#two-machines-that-vouch-for-each-other) | `one_of_three_machines_is_dead_and_the_others_restart`; the model check |
| A link that is down most of the time slowed its job without limit | [Outages share an allowance](reconnecting-links.md#links-that-are-mostly-down) | `a_link_that_is_mostly_down_counts_as_broken` |
| Such a link passed two short probations, one for each end, and stalled a job for 73 s | Its ends share their count of probations | `a_link_that_passes_its_probation_and_fails_again_*` |
| A worker that reached no store stalled its job for 69 s, waiting 15 s for each holder in turn | It waits for all at once. By the timeouts, finding out twice still takes 42 s, against an aim of 30. One run took 56 s to its next checkpoint | `a_worker_cannot_reach_the_stores_*` |

Two other waits [cannot be avoided](witnesses.md#what-must-wait): most witnesses die together with a controller, and a power cut from which one of three shared machines never returns.

### From outside

With only the `stencil` command and signals, and nftables for the leader and the link. Digests were compared with the reference run's, except in those two rows. One run for each shape. Tasks wait, so the
work is emulated. The aims are 10 s for controllers, and 30 s for stragglers.

| Fault | Shapes | Seconds until the next commit |
|---|---|---|
| Everything restarts but a minority of controllers | 1, 3 and 5 controllers; with an old controller and an old node | 0.5 to 3.1 |
| The same, with the replay from the start, since nothing can be saved | 1 and 2 machines | 16.8 and 10.7 |
| One is dead or paused, and the others restart | 3 and 5 controllers; 1 to 4 machines | 0.3 to 4.3 |
| The leader dies with one or two machines | 3 and 4 machines; 2 machines, with the replay | 4.3; 17.3 |
| The leader cannot be reached, in four ways (a fault test) | | 3.9 to 8.3, until another leads |
| A truncated log, and then the leader's death | 3 and 5 controllers | 1.1 to copy it, and 0.4 |
| A frozen Python process | 1 and 4 machines | 7.6 and 7.1 |
| One machine of five runs a tenth of the time | | Evicted after 15.8, with no rollback, and 0.9 of the speed |
| A driver dies | | The next job had finished after 60.2, and the first was resumed |
| A link is down for 30 s | | One rollback, after 18.3. The machine was back 3.4 after it healed |

### Changed tests, reviewed

| Change | Verdict |
|---|---|
| The check of liveness excused every outage of a link under 16 s | Weaker. The excuse is gone |
| On real processes, liveness was demanded only at the end of most scenarios | Each wait for progress or a checkpoint now demands it |
| The simulator believed the leader about which fields a checkpoint may leave out | Weaker. It now works that out from the driver's script |
| A driver may wait for good once three copies of a page of its record were destroyed | As for checkpoints, but nothing checked that lost pages are rebuilt. The simulator now does |
| `workers_die_all_the_time` no longer demanded that a random fault caused a recovery | Weaker. Restored |
| The tests of links counted only rollbacks that name a link | They now count all but those for a silent machine |
| A cut of 18 s for 6 s; no test of pacing; no checkpoint due at a rollback; the tests of local recovery deleted | These follow the design, and what remains is as strict |
| Half of the mailboxes of random programs have no stamps | Weaker on real processes, where a discarded task's messages go unchecked. The simulator still checks them. Left |
| The simulator does not check the inputs of a task that runs as bands | Only its answers are compared. Left |
| A damaged export's description is only parsed, and no longer used | Slightly weaker. Left |

The auditor wrote these tightenings and the four fixes. The sixth audit checked the tightenings and the first fix.

**Not tested:** separate machines, real power losses, large states, Python kernels in the soaks, the planted bugs, promises 7 and 8 beyond suspension and reruns,
and on real processes, dead fields, live moves and copies of the record's pages. The changed tests outside the simulator, the fault tests, the checker, the random programs, checkpoints and consensus were not reviewed.

## The fourth audit

Its first pass was on 83dcb75, and **one check failed**.

| Run | Faults | Comparisons | Violations |
|---|---|---|---|
| The 37 scenarios | | | All passed |
| The four soaks with Python, seed 206 | 515 | 578,602 | 0 |
| 50,000 simulator seeds from 4,050,000 | | | 0 |
| 50,000 with local recovery, from 5,050,000 | | | **Seed 5072922** |

That seed has two machines at a time. One was destroyed at 39.3 s, with a copy of the pending checkpoint. Its successor
had a copy by 41.7 s. The first had not yet been silent for 3 s, so the leader counted three, and acknowledged a checkpoint
that had never been on three disks at once. No answer was wrong, and the two copies were kept.

The second pass was on its mend, b902a38, [the roll call](roll-call.md). **Another check failed**, on a new seed.

| Run | Faults | Comparisons | Violations |
|---|---|---|---|
| The 37 scenarios | | | All passed |
| The four soaks with Python, seed 206 | 512 | 360,190 | 0 |
| The same 100,000 simulator seeds | | | 0 |
| 50,000 new seeds from 8,000,000, and 50,000 with local recovery from 9,000,000 | | | **Seed 9026990** |

That job committed 2,268 ms of progress against a cap on lost work of 2,209. The leader stopped counting progress during a local
replay, here for 0.36 s, and so reached only 2,082. But a survivor went on with the orders that it had. No answer was wrong, and
the checkpoint was saved 26 ms later. The simulator leaves out tasks that end during a replay too, so it saw this only through one long task that spanned it.

**The roll call, reviewed.** Its changes to the tests are as strict. The test machines answer only while up, and on the connection that asked.
The planted bug of two copies is still caught, in 32 of 53 seeds. Of its four tests, three fail without the call, three if an old
answer counts, and one if sessions are ignored. Only those tests hold it: at an acknowledgement, the simulator and the audit
both still count a copy that a fault has just destroyed.

The third pass was on 8dc1902, which [counts the replay](lost-work-cap.md). **No check failed**, and no run was repeated.

| Run | Faults | Comparisons | Violations |
|---|---|---|---|
| The 37 scenarios | | | All passed |
| The four soaks with Python, seed 206 | 513 | 409,928 | 0 |
| 18 separate machines | 233 | 531,529 | 0 |
| The second pass's 100,000 new seeds, with 9026990 | | | 0 |
| 50,000 new seeds from 10,000,000, and 50,000 with local recovery from 11,000,000 | | | 0 |

**That mend, reviewed.** It only ever counts more time as progress. No checkpoint can begin during a replay, but a replay ends without a commit,
so a job that is held cannot wait on itself. 7beac0c replaced its test, the seed, by a scenario, and changed nothing else. That passes, and fails without the mend.

**The 18 machines** could be had only at the sixth time of asking, so the first two passes had none. A controller exited twice, each time on a
full disk, as it should. The last fault cut one controller's power, so that the one which had replaced a destroyed machine had to vote.
The run before on 18 was the second audit's, of 6f8896c: 194 faults, 749,290 comparisons and no violation.

## Mending the audit itself

Before the fourth audit, its code was read for what it could miss, and for what it could wrongly report.

| It could miss | Now |
|---|---|
| A Python driver's crash, since any signal was taken for the recorder's kill | Only that kill is excused |
| A worker's crash, since the job recovers and only panics were looked for | The nodes' logs are searched for crashes too. The scenario whose kernel crashes shows that the search finds them |
| A checkpoint of which no disk ever held a pack, since packs are known from the disks | One that has bytes must have a pack |
| That nothing was compared, since even an empty record counted comparisons for promises 1 and 3 | Those are not counted, and a scenario must have compared an answer |
| That a soak's faults hit nothing | It must see a recovery, a change of leader and a move. If chance left out either of the first two, it causes it afterwards |
| Faults among workers of six cores on the loopback | A fourth soak. In one sample, each of 13 connected pairs had two connections |

It could also have raised two false alarms. No run is known to have failed through either.

- **A worker that sleeps through a recovery.** One that stalls before its first task and is replaced can run that task
  after a later recovery, which was then blamed for going too far back. [The simulator](simulator.md) had the same mistake, and a unit test
  confirmed it here. The recorder now logs each job's workers. Such a task answers to the recovery that replaced its worker, but only if that
  worker had no part in the latest, has run no first task in the seat that it lost or since, and runs another for each time that it is taken back. Where those lists
  leave any doubt, the latest recovery is blamed as before. We first thought of dating a task by the loading of its kernel, but that is on first use.
- **A Python job that is opened while no controller leads** is rightly refused after 10 s. The recorder meant to run that driver again, but
  looked for exit codes that only `stencil run` gives. The solver now repeats the opening itself, and nothing else.

A second model checked both replacements, the soaks' coverage, and the tests changed in aaf49e9, 55ca780, 33a766e, a303db5, f30dfe2 and ad7c6f0. Only the first was weaker than it had to be: it also let off a worker that had not stalled at all, as a made-up record showed. That is mended.

The fourth auditor checked that mend, 23c859b: it lets off only some of those that were let off before. They also checked 83dcb75, whose test of Ctrl-C now
waits until the driver sleeps. That avoids a race of Python's own: with no Stencil, 4 of 3,000 signals were lost without the wait, and none with it.

## The third audit

Of 2b34294, after the last fixes. No check failed, and no run was repeated.

| Run | Faults | Comparisons | Violations |
|---|---|---|---|
| The 36 scenarios | | | All passed |
| The three soaks with Python, seed 204 | 388 | 352,843 | 0 |
| The same with workers of six cores, seed 205 | 406 | 768,394 | 0 |
| Four separate machines | 179 | 158,614 | 0 |
| 100,000 simulator seeds | | | 0 |

**Six cores.** Such workers keep a connection each way over the loopback (5f297ee), and no scenario has any. We
set `cores: 6` in the soaks' `Shape` for this run only. That is not enough, since a scenario's hosts have other
addresses than the loopback's. So two of the three soaks ran without their namespaces, and thus without cuts.
In a sample of their sockets, 20 of the 21 connected pairs of workers had two connections. `make test` has since gained such a soak.

**Four machines.** We asked six times in 47 minutes for enough to make 16, and could not get them. So the second audit's mix of faults
was drawn for three machines of one core, each with a controller and seven workers. That is harsher in one way: a
fault takes a controller and a third of the workers at once, and 45 of 145 recoveries came before the last had caught up.
It is weaker in others. Every machine holds every pack, so no copy is ever rebuilt elsewhere. None could be destroyed and
replaced. No witness saw the first tasks of the three local recoveries. Controllers exited five times, once for each full disk.

**Changed tests,** checked by a model that did not change them.

- ae6e60e lets the export test's workers die with their nodes. It is as strict: they still die by `SIGKILL`, must be
  alive before, and must now be dead before the next cluster starts. What is asserted of the export is the same.
- 74a76ac only adds a test, which fails without its fix. 58e3248 and 5f297ee add one each, and weaken none.
- 2b34294 takes back a rule for how idle cores wait. That rule's two unit tests go with it, and the restored rule has one.

## What the second audit added

Reading the checker beside the promises showed three things that no record could have broken.

- **Python kernels were not in the record.** Now a solver runs as a real Python driver, once on the cluster and
  once as the reference. Each cell carries a version that the kernel checks, halos included.
- **A copy that the test had destroyed counted for ever,** so a pack that was never rebuilt passed, except in
  the scenarios that look for just that. Now it counts for 30 s. The solver has a field that is written
  once, since all others' packs are replaced within a second.
- **Clocks could not be set wrong,** because the logs are merged by time. Logging each change of a clock would
  not do: after a step back, a time has two meanings, and an event does not say which controller stamped it. So clocks
  are moved by whole days, and the check keeps only the time of day.

The check was then tried on spoiled copies of a real record.

| Spoiled | New violations |
|---|---|
| One digest of a Python job | 1 |
| One machine's sightings of its copies, removed | 8,271 |
| The times without a quorum, begun 5 s early | 225 |
| Wrong clocks left uncorrected | 58,751 |

## Its two failed checks

The first pass was on 0ed5a3d. Both failures were the audit's own.

1. **A Python task seemed to have read wrong inputs,** once in 695,000 comparisons on separate machines. The
   recorder had killed a driver between the words of a `print`, and took any line that it did not know for a
   kernel's complaint. Lines are now written at once, and an unknown one is still a violation.
2. **A controller never answered again after a pause,** in the five-controller soak. It wrote nothing from then
   on, and we first looked for a deadlock. But the shell that had started the tests in the background
   ended during that pause, and on that host this ends whichever of its processes are stopped, as a trial with
   `sleep` showed. The controller's exit was not recorded, so this is an inference. A failed scenario now says which
   processes have ended, and how.

The second pass, on 6f8896c, had the same seeds and faults on separate machines, and the same scenarios. It added
bursts of kills, since only 3 of the first pass's 94 recoveries had come before the last one had caught up.
On one host its soaks had 373 faults and 196,673 comparisons with seed 202, and 376 faults with seed 203 on 5bfb515. None failed.

## Seen and left alone

- A job that is held back by its cap saves in pairs: some 40 iterations, then 3. Half its checkpoints buy little.
  32db2d7 has since ended that where saves keep outlasting the cap.
- A controller whose disk is full exits, and must be started again.

## The first audit

Of commit 635c3ff, by a model that wrote neither the system nor these tests, on one busy host.

| Run | Result |
|---|---|
| The 36 fault scenarios, with rollback and again with local recovery | All passed |
| The three soaks, with the new seed 41 and 210 faults each | All passed |
| The 7 Python fault tests | All passed |
| 40,000 new simulator seeds, 18,000 of them with local recovery ([135,500 on all commits](simulator.md#sweeps)) | **One failed**, and has since been mended |

In that one, seed 631583, all three copies of a pack were corrupted, and the job rightly waited. But it
named only an absent machine that had been meant to hold a copy, and never got one. Now holders that are
present go unnamed only if an absent one was seen to have the pack. No seed gave a
wrong answer or lost a saved checkpoint.

A second model repeated the check on that mend, e7ff4ca: the 36 scenarios with rollback, the three soaks with the new
seed 97 and 48 faults each, and 16,000 new seeds from 800,000 all passed. Seed 631583 passes, and fails without the mend.
It is now kept as a scenario in `testing/sim/tests/sim/regressions.rs`.

The cap on lost work was measured a little earlier, at 3921241: ocean with 16 MiB partitions and a cap
of 5 s, sampled for 75 s at a load average of 110. The oldest unsaved work was 3.7 s old with no
faults. With a worker or the leader killed every 15 s, it reached **6.0 s**, in the seconds after a worker's
death, and 10 of 646 samples were over the cap. The cap was then only an aim. It has since
[become a bound](lost-work-cap.md) on committed progress.

## The first run on separate machines

Commit 9c1da01 ran under `stencil-audit` on 12 machines: 8 with workers, 3 with controllers, and the client.
There were 36 faults in four minutes: power losses, pauses of the leader, cuts both ways, one way and between
workers only, and wiped, old and slow disks. Then every machine but the client lost power. All 402 jobs finished,
through 22 recoveries. The checks of results, checkpoints and order found nothing in 276,000 comparisons, and
each of 769 moves was applied as its answer said.

That run falls short in three ways.

- The recorder was built from an older commit, and could not decode `status`. So it saw no submitted job, and
  the checker reported all 2,302 accepted submissions and cancellations as never applied. They went unchecked.
- No machine was destroyed outright. Four came back with empty disks, seven times in all.
- It was the second run of its plan. In the first, our script restored an old disk without syncing it, a power
  loss emptied those files, and that controller never started again. The plan then rolled back the other two
  controllers' disks, which is more than Stencil promises to survive.

No machines could be had to repeat it then.

## The fourth to eighth audits in brief

[The eighth audit](#the-eighth-audit) ended on commit f7a49e0, on one busy host. It ran 727 faults and 9,000 new simulator seeds there, and some 450 faults and 15,000 seeds just before, and judged most jobs of its own by plain NumPy.
No answer was wrong, and nothing saved was lost. [Two seeds](../docs/promises.md#9-jobs-progress-with-no-operator) miss the bound of promise 9.

[The seventh audit](#the-seventh-audit) ended on commit 656e8f6, on one busy host. It ran 522 random faults, 16 directed scenarios and 33,800 new simulator seeds, and judged C and Python jobs by plain NumPy.
No answer was wrong, and nothing saved was lost. Four seeds missed the bound of promise 9. [Their two causes](lost-work-cap.md#slow-start) are fixed.

[The sixth audit](#the-sixth-audit) ended on commit 009208c, on one busy host. It ran eight soaks with 1,470 faults, among Python kernels, automatic tiles, dead fields,
moves of large partitions and drivers that restart from state, with three settings of the timeouts. It also ran the 52 scenarios, and 15,000 new simulator seeds. No answer was wrong, and nothing saved was lost. It fixed two ways in which
a broken link to a drained machine cost rollback after rollback. Two seeds missed the bound of promise 9, by up to 3 s, while a stuttering machine handed over its partitions. [That wait was limited](stragglers.md#machines-that-stutter) after the audit.

A last review, of 451cebc, ran one more soak of 120 faults, which passed, and 12,000 new seeds. Three missed the bound for the same reason, by up to 39 s, and pass now.
It also found that a network partition among drained machines could cost rollback after rollback, which is fixed.
One seed, 22803698, still failed. A later review found [the check to be wrong](#four-checks-reviewed) there, and replaced it.
It also replaced three of the sixth audit's checks that were weaker than their predecessors.

[The fifth audit](#the-fifth-audit) ended on commit bb5fac5, on one busy host. It ran the 52 scenarios, five soaks of other shapes with 600 faults, each
fault of promise 9 from outside, and 24,000 new simulator seeds. No answer was wrong, and nothing saved was lost. It found and fixed four ways in which a job
waited too long. Two seeds had more work than the simulator allowed time for. It had no separate machines, large states or real power losses.

### The fourth audit's counts

The fourth was the last on separate machines. It was of commit 8dc1902, by a model that wrote none of the system. **No promise was broken** on that commit, and nothing panicked. But
two passes just before it each found a bug. Every figure here is of 8dc1902, unless it names another commit.

- **One busy host** ran the 37 scenarios, and the four soaks with seed 206. The counts are the soaks'.
- **The simulator** ran [100,000 new seeds](simulator.md#sweeps), and again the 100,000 that had found the second bug. None failed.
- **18 virtual machines** ran for 10 minutes: 14 with workers, 3 with controllers, and the clients'.

| Faults | One host | 18 machines |
|---|---|---|
| Kills of workers, Python processes, leaders and all of a machine's processes | 219 | 111 |
| Power losses; those that struck all but the clients at once | | 19; 4 |
| Pauses | 150 | 32 |
| Cuts | 106 | 12 both ways, 6 one way |
| Disks that were wiped, old or corrupt, or lost their copies | 38 | 16 |
| Machines destroyed, within seconds of each other | | Two with workers and one controller; two of them replaced |
| Slow disks; full disks | | 6; 10 |
| Clocks moved by whole days, controllers' too | | 16 |
| Links that delayed, lost, repeated and reordered packets | | 2 |
| **In all** | **513** | **233** |

| What was going on | One host | 18 machines |
|---|---|---|
| Jobs, all of which finished; drivers that died and were run again | 391; 94 | 565; 155 |
| Answers compared with the reference run's | 21,287 | 19,264 |
| Jobs with Python kernels; their recoveries; rounds of their solver loops | 42; 37; 25,587 | 104; 56; 60,040 |
| Checkpoints saved; those that failed, and said so; packs rebuilt after damage | 5,221; 0; 195 | 5,019; 13; 127 |
| Patches: asked for; by the balancer; for edits of the graph | 1,492; 11; 2,059 | 2,673; 151; 7,756 |
| Recoveries; local ones; those that came before the last had caught up | 178; 25; 18 | 156; 15; 19 |
| Answers to requests: accepted; refused; unknown | 10,462; 167; 58 | 20,538; 235; 136 |
| Comparisons that the checker made | 409,928 | 531,529 |
| Times that a pack's third copy was taken on trust, since a machine's log had a gap | 0 | 118 |
| Copies that were seen, but deleted before their bytes could be checked | 0 | 0 |

The cap on lost work was then tried on those machines, with disks held to 2 MiB/s. A job of 50 ms
iterations and a cap of 2 s was held back at each of 12 checkpoints, and never committed more than 34
iterations beyond the saved one, of 40 allowed.

**Bugs.** The simulator found both, each in one seed. Neither gave a wrong answer or lost data. The runs on one host and in the simulator were repeated after each fix.

| Found on | What happened | Fix | Regression tests |
|---|---|---|---|
| 83dcb75, seed 5072922 | A checkpoint was called saved that had never been on three disks at once. One holder was destroyed before the third had its copy | b902a38: [a replica confirmation](roll-call.md) before the acknowledgement | `copies_that_were_never_on_three_machines_at_once_are_not_saved`, and three more in `controller/src/tests/confirmation.rs` |
| b902a38, seed 9026990 | A job committed 2,268 ms of progress against a cap on lost work of 2,209. Survivors worked during a replay of the lost partitions alone, which the leader did not count | 8dc1902: [the replay counts](lost-work-cap.md) | None: [that way to recover is gone](local-recovery.md) |

[The fourth audit](#the-fourth-audit) describes those passes. The bugs found before, each
with its regression test, are listed for [real processes](fault-tests.md#bugs-found) and for
[the simulator](simulator.md).
