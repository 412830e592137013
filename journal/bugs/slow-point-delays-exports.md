# One slow restart point delayed exports

**How it showed.** After one point took 2 s, an export waited for 18 to 28 s, where it usually takes 4.

**Cause.** Points may take 2% of the time, so the next was due only after 100 s.

**Fix.** A point counts as no slower than the slowest of the eight before it. One stall is thus ignored, and a second is believed.

On a crowded host, in one run each, an export then took 9 s after a slow point and 7 s without one.

**Cost.** A state that is slow to save gets one more point at the start.

**Test.** `test_one_slow_point_does_not_delay_the_next` in `test_spacing_of_points.py`.
