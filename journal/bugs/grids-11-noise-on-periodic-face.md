# `noise` gave a periodic face two values

Reports: grids 11.

**How it showed.** Stochastic forcing of a staggered velocity split the face on the seam, and a flux form then made mass.

**Cause.** `RandomStream::fill_tile` drew the last face apart from the first.

**Fix.** The last face gets the first one's draw, at corners too. All other draws are as they were.

**Test.** `test_noise_gives_a_periodic_face_one_value` in `python/tests/test_field_layouts.py`.
