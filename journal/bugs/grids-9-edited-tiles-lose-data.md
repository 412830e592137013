# Data was lost around tiles that were added or removed

Reports: grids 9.

**How it showed.** The faces between a kept tile and a removed later one were missing from exports, and also from sums. A resume on other tiles dropped a flooded tile's data.

**Cause.** A shared face belonged to the later tile, even if that was gone. A retiled import skipped the edits.

**Fix.** Each tile exports all its faces, and the later tile's stand. In a reduction, the last tile that is still in the job counts a face, which a task knows from its links. Edits name tiles by number, so a resume on other tiles is refused if the loop has made any.

A grid with `star=True` or no halo has no diagonal links. There a corner of four tiles is left out of a sum if the last two are both removed. To count it without knowing would count it twice when only one is. That is a known issue.

**Cost.** A field's description gains `has_all_faces`. Faces that earlier exports left out cannot be recovered. A tile beside a removed one looks at each of its points in every reduction.

**Test.** `test_an_export_has_the_faces_beside_a_removed_tile` and `test_the_loops_edits_outlast_an_edited_mask_and_bind_the_tiles` in `python/tests/test_edited_resumes.py`. `test_a_face_beside_a_removed_tile_counts_once` in `python/tests/test_terms.py`.
