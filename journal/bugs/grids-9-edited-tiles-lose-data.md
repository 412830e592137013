# Data was lost around tiles that were added or removed

Reports: grids 9.

**How it showed.** The faces between a kept tile and a removed later one were missing from exports, and also from sums. A resume on other tiles dropped a flooded tile's data.

**Cause.** A shared face belonged to the later tile, even if that was gone. A retiled import skipped the edits.

**Fix.** Each tile exports all its faces, and the later tile's stand. In a reduction, the last tile that is still in the job counts a face, which a task knows from its links. Edits name tiles by number, so a resume on other tiles is refused if the loop has made any.

A grid with `star=True` or no halo has no diagonal links, so a tile could not tell whether a corner was left to it. If such a job has faces on two axes and lacks a tile, the driver declares the tiles once more with diagonal links, over which nothing is sent.

**Cost.** A field's description gains `has_all_faces`. Faces that earlier exports left out cannot be recovered. A tile beside a removed one looks at each of its points in every reduction. Those further links take memory, and a graph that is declared after them has another number than in [earlier exports](new-earlier-graph-after-an-edit.md).

**Tried, and undone.** To refuse an earlier export that has a staggered field and lacks a tile which the script sets up. It refused the export in `testing/known_issues/grids/earlier/faces` also for a script that uses nothing of the lost face, and that resumes rightly without the refusal. It would also bar the remedy, which is to upload those faces again. Earlier exports must still load (*rest of grids 9*).

**Test.** `test_an_export_has_the_faces_beside_a_removed_tile`, `test_the_loops_edits_outlast_an_edited_mask_and_bind_the_tiles` and `test_a_corner_between_removed_tiles_counts_on_a_star_grid` in `python/tests/test_edited_resumes.py`. `test_a_face_beside_a_removed_tile_counts_once` in `python/tests/test_terms.py`.
