# A resume took an added wait for a cut, and applied a launch twice

Reports: wait in a large step.

**How it showed.** An export lay inside [a step that captures over 224 MiB](log-6-one-step-outgrows-a-frame.md), after five launches. The resumed script had one more launch at the start of the step, and a wait after its fifth. It ran the export's last launch again, and gave 3.125 for 2.625.

**Cause.** The driver made that cut by itself only after the same launches. But a block that the script had ended was compared as any other in an export, by counting its launches that write.

**Fix.** If an export's record ends at such a cut, the script's block must have the recorded fingerprint, however it was ended. Otherwise the resume is refused, as it is without the wait.

**Cost.** An edit that changes a parameter there, and also adds a wait at the very place of the cut, was right and is now refused. The record cannot tell it from the one above.

**Test.** `test_a_step_may_capture_more_than_a_message_holds` in `python/tests/test_reruns.py`.
