# New seeds and old repros, on 762cee53

Both ran beside [the twenty-third audit](audits.md), on a host whose load was 100 to 500.

## The simulator

The aim was 50,000 new seeds. We stopped at 28,000, since the host was needed for other checks. They ran in thousands, from 184,005,000, 185,005,000, 186,400,000, 187,805,000 and 50,705,000.
None gave a wrong answer. Three failed with "never came to rest", and still do.

| Seed | Cause |
|---|---|
| 184005423, 184008334 | The job cannot save, and the simulator [turns each of its patches into a new start](simulator.md#seeds-that-outlast-the-simulators-patience), so it never reaches its end |
| 187809420 | A save takes 147 s and the cap is 3.9 s. The job commits one iteration for each save, and says why |

**A wrong guess.** We took the first two for a livelock of the balancer, and forbade two new starts in a row (eb569793). But the leader had proposed ordinary patches, so we took that back.

## The repros of c052d20's bugs

Of 206, run against the wheel, 180 held, 8 that were already disputed stayed so, 4 were broken, and 14 gave no verdict. Under 2c8e4fa, 194 held.

- One that is broken was so under 2c8e4fa too: a rerun of a Fortran job that can open files is refused from another folder.
- The other three, and three with no verdict, make a task stick once, and note that in a file. A rollback now puts that file back, or the rules for files refuse it. All six held in copies whose files' names begin with `.stencil`.
- Eleven could not set up their case, so they show nothing. Two could not under 2c8e4fa either, and one gives its nodes no copy of a secret, which is now refused. We did not look into the other eight.
