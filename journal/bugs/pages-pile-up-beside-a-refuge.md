# Pages piled up beside an older checkpoint

**Found by** an independent tester (a model), on zones, durable nodes and restored logs.

**How it showed.** A store grew to 195 packs, against 3.

**Cause.** A refuge took every later page of the record for its own.

**Fix.** It knows how many pages it has.

**Test.** `a_refuge_keeps_only_its_own_pages`, in `crates/checkpoint/tests/checkpoint/spread.rs`.
