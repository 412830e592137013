# The controllers keep a ledger of files

## The problem

At 2c8e4fa the driver guessed from a kernel's words and strings which files it used. Known issues showed the guesses failing
silently: a computed name, a program, another thread, a rerun that rewrote an input, a recovery that undid a save.

## The options

| Option | Verdict |
|---|---|
| Wait for every launch that can use files | Always right, but every Python launch would cost a round trip. Not built |
| Have scripts declare their writers | A forgotten line is silent, or a refusal hours into a run |
| Wait where a need is known, state every use, and compare before each commit | Chosen. Waits only avoid refusals, so a missing one is never silent |

Under plain `python` the driver's compiled code is not observed. There, a write that was not waited for is refused if such code is loaded
or a program is running, and each launch of a writer is saved, since a rollback's undoing would erase that code's own changes.

## What failed

- **Forgetting a path silently dropped its conflicts,** and a folder for each step grew without limit. Forgotten paths now merge into at most
  1,024 summaries, which later paths inherit. Growth of 12 MiB forces a checkpoint, and 40 MiB fails the job.
- **A young file was stated as changed after every wait,** since its time proved nothing. That made a set-up's inputs into results, and denied
  its rerun. Such a file is now hashed, and stated only if it differs.
- **A kernel's first launch can lie in an export's record,** and then never runs in the resumed job. Its next launch raced with a listing.
  The first launch beyond the record is now waited for too.
- **Waits for first launches marked the record,** and refused edits that a resume had allowed. The record now says which cuts those are.
- **Following the record's cuts early misled outputs.** A resumed driver took its last recorded launch for its own, and missed a record's file.
- **A race was reported only after `job.wait()` had returned,** so a script printed a wrong line first. Notes now precede the wait.
- **Each line of a driver's log was a statement.** After eight repeats, a use is now stated once, as lasting.

## What it costs

Steps a second, with two launches on four tiles, one worker of two cores and a development build. Other work kept the host's load between
about 100 and 130 on 32 cores, so the rates are rough. The driver's processor time for a step is in brackets, in microseconds.

| Job | 2c8e4fa, two runs | Every use stated | Lasting uses |
|---|---|---|---|
| No files | 4,855 (35); 4,190 (31) | 3,484 (42) | 3,822 (29) |
| The driver appends to a log | 4,645 (64); 1,615 (73) | 1,037 (254) | 1,155 (255) |
| Kernels read forcing | 808 (62); 915 (51) | 303 (56) | 493 (59) |
| Both | 937 (104); 910 (79) | 548 (323) | 343 (284) |

So lasting uses keep statements out of the log, but showed no gain in time. Each `open` by the driver costs it about 0.2 ms, which has not been profiled.
Tasks that each read a file of their own still put one use each in the log, at every launch.
