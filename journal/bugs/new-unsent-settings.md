# Some settings neither reach a kernel nor end with a task (open)

Reports: *unsent settings* and *lasting settings*, from [the eighteenth audit](../audits.md#the-eighteenth-audit).

**How it showed.** Kernels gave other answers than plain Python, with exit code 0, after the driver had set NumPy's `formatter` or its symbol for masked items, pandas' `display.precision`, the locale, the first weekday, the limit of `csv` or on an integer's digits,
or a name in `builtins` that the kernel read with `getattr`. A task's change to any of those but the formatter lasted into other kernels' tasks. Both break promise 64.
The contract says that NumPy's printing and pandas' settings travel, and that a task's change ends with it. It does not say that the standard library's travel. `job.setup` does not bring the formatter either.

**Cause.** Only what `LIBRARIES` lists, in `_capture/settings.py`, is sent and put back. It keeps NumPy's printing options only if they are numbers or strings, and leaves out pandas' `display` options.
The standard library counts among `KNOWN_PACKAGES`, so its variables are not followed as other packages' are.

**Fix.** None was tried by the audit, which changes no product code.

**Test.** `testing/known_issues/compiled/setting_stays_behind.py`, with `driver` and with `task`. Both controls hold.
