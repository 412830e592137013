# `read` shuffled a mesh's field from an export

Found by an independent tester (a model), on labelled data.

**How it showed.** 0 to 8 came back as 2, 6, 7, 0, 1, 3, 4, 5, 8.

**Cause.** An export has a mesh's rows part after part, which only `open_checkpoint` knew.

**Fix.** `read` refuses such an array, and names `open_checkpoint`.

**Test.** `test_an_exports_mesh_field_is_not_read_in_the_order_of_its_parts`, in `python/tests/test_other_coordinates.py`.
