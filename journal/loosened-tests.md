# Tests that were loosened with no second reader

After 2c8e4fa, some tests were changed and nobody else checked them. An independent checker (a model) has now read each change, and each test as it stands at 2d7ce8d2.
It ran nothing. **Four changes left less checked than before, and the audit's two false alarms were not mended.** Its edits [have since been made](#what-came-of-them).

| Change | Was the old test wrong? | Is today's as strict? |
|---|---|---|
| 94fa768a: a save may inherit a provisional checkpoint that was logged with the iteration before | Yes. A checkpoint after a step's last task holds the same state as the next step's start | Yes. The packs must fit both steps, and still need three copies. Rollbacks get no such allowance |
| 4202ea36, 7a2d8bdd: a save may inherit a constant field | Yes. It missed a field that only a provisional checkpoint had written | Yes. The first commit trusted any earlier checkpoint, and the second mended that. A controller must now have logged it |
| e5db9bed: fewer seeds, shorter programs and a lower floor for ghost zones | Nothing shows so. It was under four minutes old, and the commit gives no reason | **No** (edit 1) |
| efa02c92: the balancer's bound went from 0.99 to 0.95 | Yes. Its name said 96%, and the chosen design measured 0.963 | **No.** The balancer measured 0.951 without the changes that this test guards (edit 2) |
| e1868e27: two rollbacks in place of one, and a longer job | Yes. It kept a job on a machine that hardly ran, beside a sound one | Yes. It now checks each second that a machine is left out, and still demands one rollback in three cases |
| e1868e27: no new start on a slow network | Partly. It forced a choice on the leader | **No.** The test that replaces that half has slow tasks, no slow network, and no bound on time. Seed 111007566 is in no test (edit 3) |
| a69c531c: the commands that audited separate machines are gone | No | The fault tests are as strict: the one deleted test was of a deleted option. But **nothing audits separate machines** (edit 4) |
| Six old repros, with their files renamed to `.stencil*` | Yes. A rollback rightly undoes the file that says "stick only once", and the manual gives this name for such flags | A new name changes no limit or verdict. But the six are not named, and the copies were not found, so **only the method was checked** |
| False alarm: a driver that strays is not refused | Yes. In the coupled model, most steps issue the same statements | Unchanged (edit 5) |
| False alarm: a resumed job goes back to 0 | Yes. That 0 means that it loads its export again | Unchanged (edit 6) |

## The edits

1. In `testing/sim/tests/sim/seeds.rs`, change `20_000` to `100_000` on line 89, and `first + 60` to `first + 100` on line 95. In `testing/sim/src/run.rs`, make line 106 `iterations: dice.scale(8..=100),`.
   That also changes the program of seed 187809420, a known failure. If it then passes, it has not been fixed.
2. In `crates/balancer/tests/balancer/requirements.rs`, change `0.95` to `0.96` on line 65, and `95` to `96` in the name on line 57. The margin is thin: the figures above are means of 60 seeds, and the test has 24.
3. In `testing/sim/tests/sim/stragglers.rs`, run the test of line 1077 also with `setup(START_AGAIN_SEEDS, 1)`, as an expected failure. Add `111_007_566` to `held` on line 177 of `seeds.rs`, or to the known issues if it still fails.
4. Restore `record`, `disks` and `check` in `testing/faults/src/main.rs`, with `check/calendar.rs`, its callers and its test, from the parent of a69c531c. No smaller edit does it. The changelog states the loss.
5. In `testing/audit/driver.py`, give `stir` a last parameter `n: int` on line 431, and pass `n` after `flux` on line 444.
6. In `testing/audit/checks/checkpoints.py`, line 188, compare `(event["iteration"] or max(starts))` with the wait. A return to an export from before a change of the input is then still a break.

## What came of them

| Edit | Outcome |
|---|---|
| 1 | Made, and the seeds pass. Seed 187809420 is now [a scenario](bugs/jobs-that-never-end.md) |
| 2 | The test's 24 seeds give 0.9558, so 0.96 fails. Without the two changes that the test guards, they give 0.9512. The bound is now 0.955, which fails without them |
| 3 | Made. The forced start still stalls for 102 s, and is `leader/forced_start_on_a_slow_network`. Seed 111007566 passes |
| 4 | Made. The commands are those of `stencil-lab`. Their unit tests pass, but they were not run on separate machines |
| 5, 6 | Made, and only linted. No audit has run since |
