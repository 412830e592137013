# A resume with other levels relabelled earlier records

Reports: saved 13, grids 8.

**How it showed.** An output of `levels=[0]` was resumed with `levels=[2]`. Its records from 5 m were then labelled 500 m.

**Cause.** Only shapes, types and codecs were compared.

**Fix.** The manifest has a digest of the chosen indices, so a script may still mend its coordinates. An older store has no indices, so on its first resume the coordinates of the cut axes must be unchanged.

**Test.** `test_a_resume_with_other_levels_is_refused`, in `python/tests/test_output_owners.py`.
