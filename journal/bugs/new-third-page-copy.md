# A third disk that had recovered got no new pages

Reports: third page copy, a regression from the fix of [saved 20](saved-20-third-disk-holds-a-job.md).

**How it showed.** On three machines, for two minutes after one disk was full or late, each new page had only two copies until a repair came, about 5 s later. Checkpoints waited for that, and beyond 16 MiB the controllers let go of such pages. Seeds 90012158 and 91990892 of the simulator found it.

**Cause.** A disk counted as absent for two minutes after any failure, whatever it had stored since.

**Fix.** It counts again once it has stored a pack, and is preferred to one that has not. Offering every page to a failing disk would instead have piled them up without limit in front of a hung one.

**Cost.** A disk that fails again must be noticed again, which takes about 20 s if it hangs. So one that stores a pack only now and then slows a driver that fetches much.

**Test.** `a_third_disk_gets_new_pages_at_once_*` in `controller/src/tests/stores.rs`.
