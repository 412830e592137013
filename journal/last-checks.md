# The checks after the last fixes

None was made on the very last commit. All ran on one busy host.

**Records.** An independent tester (a model) wrote the load and the checker, and recorded 2,829 faults on f8f39d84, with no wrong value, lost checkpoint or lost request. It found [a refused link](bugs/resume-refuses-a-link.md) and [a failed script](bugs/fourth-kill-fails-a-later-job.md).
The same load, without that link, then ran 1,024 faults on 7ab645fc. One check broke: a resume was refused for a changed file. By its events, a full disk had failed the last export's checkpoint, so that export was 21 steps old, which is the known issue *Export without its files*.

**Seeds.** On 3e6812bd, 5,000 seeds were run from each of 300000000, 301000000 and 302010000. A fourth range, from 303810000, was stopped after 31 minutes, somewhere beyond its 2,962nd seed. Three failed:

| Seed | Why |
|---|---|
| 301002208 | [A hang](bugs/two-recalls-during-moves.md), which is open |
| 301003188 | The simulator turns up to 16 patches into new starts, and each replay took 85 s of its 1,200 s |
| 303812962 | The time ran out at iteration 33 of 34, while the job still gained one every 40 s |

**Earlier testers' scripts,** on f8f39d84.

| | Held | Broken | Disputed | No verdict |
|---|---|---|---|---|
| Those of 9819ecfa's bugs | 141 | 5 | | 9 |
| The older ones | 172 | 6 | 7 | 21 |

Of the broken ones, one showed [a new bug](bugs/small-disk-fills.md). Six match known issues: a dropped output, three copies on one disk, the client's key, another folder, a link that comes and goes, and several stuck tasks. The others were read, but not traced by a run: they ask for metrics with no token, take an export that follows a umask of 022 for a leak, start no node, or have tasks race for one file.
Of those with no verdict, four lacked `meson`, and one a processor with AVX-512. Three have that same race. Several recover or start afresh without the option that is now needed. The rest, including four on interrupts and notebooks, were not traced.
