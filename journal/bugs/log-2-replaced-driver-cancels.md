# Ctrl-C in a replaced driver cancelled its successor's job

Reports: log 2, driver 11.

**How it showed.** A driver seemed stuck, so the user ran it again and later interrupted the old one. That cancelled the healthy job and
deleted its checkpoint. It also cancelled a later job of the same name.

**Cause.** The driver cancelled by name.

**Fix.** It sends `Request::CancelOwn` with its claim: the job's id and its own key. The state machine cancels only a live job that this key
drives, and never frees a failed job's checkpoint.

**Cost.** One more kind of request in the protocol and the log.

**Test.** `a_driver_cancels_no_job_but_its_own_live_one`; `test_ctrl_c_in_a_replaced_driver_spares_the_job`.
