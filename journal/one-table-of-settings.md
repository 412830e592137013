# One table of settings

## The problem

A kernel's answer can depend on settings of its process: NumPy's error modes, the decimal context, the locale, the options of pandas.
Commit 2c8e4fa had two classes of them. The first were always sent and compared. The second were sent or undone only if a reading of the
kernel's code suggested that they mattered. Four known issues gave silent wrong answers where that reading missed: *edited setting*,
*setting made once*, *lasting settings* and *rest of unsent settings*. Each had a script that showed it.

## Options

| Option | Result |
|---|---|
| Read more code | This was the way of the earlier fixes. A package, a cached function or a computed name always escaped it |
| Undo every change after each task, silently | It ends *lasting settings*, but not *setting made once*: a cached function makes its setting in the first task alone, and later tasks lack it |
| Send all, compare all, and refuse a task that leaves one changed | Chosen. It needs no reading of code |

The earlier prototype of the chosen option, together with its comparison of packages, raised a NumPy kernel's guards from 4 to 6 µs a launch,
and its task from 20 to 22 µs. The settings' own share was not measured.

## The design

`_capture/settings.py` has one row for each group: how to read it, write it and guard it. The driver and the hosts use the same table.

- No library is imported for the sake of its settings. A host gives a library its settings when a task imports it.
- Fingerprints leave out defaults. Otherwise a rerun would be refused only because it imported pandas at another moment.
- A task may change what is merely shown, such as a log level or an ignored warning. The change ends with the task. Imports make many such changes.
- A setting that is a function is unpickled at its first call, so that a kernel which prints nothing does not need what a formatter needs.
- A machine that lacks the script's locale is left out. Any UTF-8 character type counts as `C.UTF-8`, since Python takes that category from the login.

## What failed

The refusal of a setting that an import makes first said only to import the module in the script. For a computed import, that led to a second
refusal, by the comparison of packages. The message now gives both steps, and `test_settings.py` follows them.
