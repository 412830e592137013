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

## The tests that changed after 82057b98

An independent tester (a model), who wrote none of them, read every change to an existing test, apart from those of `crates/checkpoint`.

| Change | Verdict |
|---|---|
| `test_upgrades.py` and `test_earlier_cluster.py` go through exports | Rightly changed: such a job can now only be exported. They want the same answers, records and digest, and also that a refusal changes no file. The first no longer skips on another compiler. Its refusals of edited scripts went with the reruns that they tested |
| The test of a library that an earlier release built is deleted | Rightly, with its code. One of a rerun lost its earlier release's case too |
| Three MPI tests no longer want a refusal over a missing output that no rank uses | Rightly changed. Two want it over a changed one, and the ranks of the third now read theirs. `test_mpi_archives.py` has the refusal for each kind of use, and replaces the deleted script of that known issue |
| `test_nor_does_the_script_archive_one` wants exit code 0 | Stricter: the same archives, and no refusal |
| Cancelling in a second job, five kills, own folders | They assert the same, and are strict expected failures, since their fixes are held back. The half of the last that still holds has its own test |
| The other new expected failures: later jobs, files in exports, forcings' levels, launches with numbers, common libraries | The same. Each names a known issue. None of those tests was in 82057b98 |
| `test_mpi_folders.py` is an expected failure that is not strict | **Weaker, with need.** Its fix is held back, and the bug is a race that a run may miss. It guards nothing until then |
| Two expected failures raise other errors: a log of one partition, and a global plugin | Rightly changed: the bugs show otherwise with those fixes held back. The bodies are the same |
| Twelve expected failures must now pass | Stricter. That of radians has eight cases for one |
| `test_a_third_is_not_left_without_their_calls` wants an answer, and no refusal | Rightly changed: the libraries no longer share the copy that refused. The third's own call is tested beside it |
| Five tests pass `overwrite=True` | Rightly changed. Each resumes into a finished run's output, with fewer steps or other results. They check the same records, and the refusal has new tests |
| `conftest.py`: the shared cluster's failure timeout is 30 s | As strict. Tests that harm a machine have their own clusters, with the default |
| `conftest.py`: restart points are spaced by steps | **Narrower, with need.** No test depends on the clock for its points, but the default spacing is left to `test_spacing_of_points.py` |
| `conftest.py`: `--part`; `support.py`: `cancel_all` | As strict. A test shows that the parts make the whole, and only jobs that are over are no longer cancelled |
| The script of the rank that sleeps asks for up to 120 s | As strict: it now wants that rank and no other, and rank 0 may be late |
| The controller's fake stores, the dashboard's fake loads, and the listing of formats | They follow changed messages, and assert the same or more |

No change was weaker without need.

## With saves in pieces

An independent tester (a model) read these. The simulator's saves, both scripted worlds and the listings' test are as strict as before. Three are not:

- `spread.rs` bounds the load of the three main sets only, since the others are choices and carry no fixed share.
- `transfer.rs` no longer bounds the copies on real stores from above, since a late one is sent twice. `routing.rs` wants exactly three where none is late.
- The test of the ring's balancing went with that code, and has no successor.

## With rows that are added once

`test_a_log_ends_as_in_a_serial_run`, the paused task with an open log, and the generated histories of files are as strict as at 82057b98 again. The test of a script's logs now compares every line, and not only the set of them.
Nobody else has checked these changes yet. Plain `stencil recover` is covered by `the_cluster_is_recovered_from_one_log` in the fault tests.

The listed losses and wrong answers were then run again: 74 expected failures of the Python tests, and 14 scripts. All still show. Those of MPI, of accounts and of the controllers' log were not run.
