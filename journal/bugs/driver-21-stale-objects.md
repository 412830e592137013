# `stencil.build` ran old code from its cache

Reports: driver 21.

**How it showed.** With `-MD` or `-MMD`, a change to a header or a module was ignored. So was one to an `@options` file, to a wrapper in `CC`, or to a file that `.incbin` reads.

**Cause.** Those flags sent the compiler's list of files elsewhere, and an empty list was believed. The compiler was known only by its name and version.

**Fix.** The scan names its own file for the list, and nothing is cached without one. The digest holds the commands that the compiler would run (`-###`), which show what wrappers, their variables and files of options add, and the wrapper's own bytes. A file that uses `.incbin`, a plug-in or a profile is not cached.

**Cost.** One more call of the compiler's driver for each file, of a few milliseconds. Objects that were cached before are compiled once more.

**Test.** `test_no_stale_object_is_used` and the one that follows it in `python/tests/test_native_crashes.py`.
