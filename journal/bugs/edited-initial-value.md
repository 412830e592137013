# A resume ignored an edited initial value without a word

**Found by** a review (by a model) of the documents.

**How it showed.** A script with a `State` was given another initial field and resumed. It named every other edit, but not that one.

**Cause.** A restart point described the script's parameters and code, but not its uploads or its `job.variable`s.

**Fix.** It has a checksum of each field's uploads before the loop, and each variable's number. The saved value still stands, which is what a resume is for, and the driver names the edit. A refusal would stop every resume whose set-up has been made cheaper.

**Cost.** A CRC of each upload before the resumable loop.

**What remains.** A field that a kernel or `read` fills is not named.

**Test.** `test_a_resume_names_an_edited_initial_value` in `python/tests/test_edited_inputs.py`.
