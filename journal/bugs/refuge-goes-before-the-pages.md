# The older checkpoint was let go before the newer one's pages were copied

**Found by** an independent tester (a model), on zones, durable nodes and restored logs.

**How it showed.** A durable machine came back, and a preemption followed a second later. Only the fields could be exported.

**Cause.** The saved checkpoint's risks counted its packs, and not the pages of its record.

**Fix.** They count both.

**Test.** `a_page_that_a_preemption_would_take_is_a_risk_of_the_checkpoint`, in `crates/checkpoint/tests/checkpoint/spread.rs`.
