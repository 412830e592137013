# `read` missed a coordinate that xarray shows

Found by an independent tester (a model), on labelled data.

**How it showed.** Only one of a file's two variables named `lat(y)`. That one was flipped, and the other was not.

**Cause.** Only a variable's own `coordinates` were taken.

**Fix.** The latitudes and longitudes that its group or any variable there names are taken too, if it names none itself. Taking every kind, as a first version did, failed on neighbours that had nothing to do with it.

Another tester (a model) found that POP's `KMT`, which names none, then gave the grid the places of both T and U points, and so two longitudes to every output. If the neighbours name rivals, those now only put the variable in order, and label nothing. Leaving them out would have brought back the first bug. Places in radians were compared as degrees, so a sound file was refused. Not borrowing them, as a first fix did, left such a variable upside down, so they are converted for the comparison (`test_a_neighbours_places_in_radians_orient_a_variable`).

A third (a model) found that a variable with only a longitude stayed upside down. Each kind that it lacks along its own axes is now borrowed, as `test_a_variable_with_only_a_longitude_has_the_latitude_that_another_names` shows.

**Tests.** `test_a_variable_has_the_coordinates_that_another_names` and `test_rival_places_of_neighbours_orient_a_variable_and_label_nothing`, in `python/tests/test_other_coordinates.py`.
