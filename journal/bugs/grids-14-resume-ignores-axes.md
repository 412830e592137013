# A resume ignored the names and directions of axes

Reports: grids 14, rest of grids 15.

**How it showed.** A field that was exported as `(lat, lon)` was loaded by position into one declared as `(lon, lat)`, or into one whose latitudes ran the other way. A field that was declared before its grid had names was exported as `(y, x)`.

**Cause.** The import compared no labels, and the cluster knew only the names that a field had when it was declared.

**Fix.** A driver declares each field's labels whenever its grid learns some. That is done on demand, so reruns do not compare it. A label has the axis's name, its direction, and for longitudes their seam. A resume that contradicts one is refused, and other changes of coordinates are allowed, since a script may mend them.

**Cost.** The log and wire formats change, and a field's description gains `orders`. Earlier exports have only names to compare. A script that mends swapped or reversed labels must rename those axes.

**Why earlier exports have no fix** (*rest of grids 14*). Commit c052d20 kept a grid's coordinates in the driver, and put them in no statement and no description. Take two scripts that upload the same array, one with longitudes from 0 and one from -180, and that use them for nothing else.
Their exports hold the same. Now resume each with the first script. One resume is of an unchanged script, and must succeed. The other has rolled its labels, and must be refused. Nothing that the resume can read tells them apart.
Where the upload is computed from the coordinates, the resume says that it differs. But so it does for a script with other initial values, which may resume. This rests on reading that commit, and the pair was not exported with it.

**Test.** `test_axes_are_exported_with_their_names_and_cannot_change_places`, `test_coordinates_may_be_mended_but_not_reversed_or_rolled` and `test_levels_and_tracers_cannot_change_places` in `python/tests/test_edited_resumes.py`.
