# A third failed job freed the checkpoint of the first

Found by a review of the documents (by a model), and shown by an independent tester (a model), on the controllers' log and other guards.

**How it showed.** After two other jobs had failed, the first could be neither exported nor retried. Nobody was told.

**Cause.** Only two failed jobs were kept, to bound the room that they take.

**Fix.** A failed job's checkpoint stays until it is cancelled, or a later job of its name replaces it. `stencil status` lists them, and they count toward the limit of 4,096 jobs. Commands from an earlier format's log still free what they freed, since those packs are gone.

**Cost.** Failed jobs that nobody cancels can fill the stores. Later checkpoints then fail, and say so.

**Test.** `a_failed_job_keeps_its_checkpoint_however_many_others_fail` in `crates/controller/src/tests/failed_jobs.rs`.
