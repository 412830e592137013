# A fused task was killed as stuck

Reports: engine 8.

**How it showed.** 150 launches of 0.25 s became one task, and a healthy job rolled back.

**Cause.** The limit of one second applied to each kernel, and not to the chain.

**Fix.** A chain ends before its launches' times alone add up to that limit.

**Cost.** Long chains are fused in pieces.

**Test.** `a_chain_ends_before_its_launches_add_up_to_a_second`.
