# Audits

An audit records a cluster's clients and disks while machines fail, and checks the record against
[the promises](../docs/promises.md#the-last-audit), where the latest counts are. Each was made by someone
who wrote none of the system. All figures are real.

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

A second reviewer checked both replacements, the soaks' coverage, and the tests changed in aaf49e9, 55ca780, 33a766e, a303db5, f30dfe2 and ad7c6f0. Only the first was weaker than it had to be: it also let off a worker that had not stalled at all, as a made-up record showed. That is mended.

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

**Changed tests,** checked by someone who did not change them.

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

Of commit 635c3ff, by someone who wrote neither the system nor these tests, on one busy host.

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

A second reviewer repeated the check on that mend, e7ff4ca: the 36 scenarios with rollback, the three soaks with the new
seed 97 and 48 faults each, and 16,000 new seeds from 800,000 all passed. Seed 631583 passes, and fails without the mend.
It is now kept as a scenario in `crates/sim/tests/sim/regressions.rs`.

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
