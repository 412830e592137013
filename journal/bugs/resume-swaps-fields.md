# A resume swapped the fields of one record

**Found by** an independent tester (a model), on labelled data.

**How it showed.** A script listed an output's fields in another order than the exported one. The last record from before the export was replaced by one in which temperature held salt.

**Cause.** An export holds the staged record as bare bytes, which were cut up in the new script's order.

**Fix.** The manifest has always listed the arrays in the script's order. That order is now kept, and every later driver sends its fields in it. So it works for earlier stores too.

**Cost.** None.

**Test.** `test_fields_may_be_listed_in_another_order` in `python/tests/test_resumed_outputs.py`.
