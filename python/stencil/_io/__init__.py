"""Moves arrays between a grid's tiles and NumPy, xarray, Zarr or NetCDF, in drivers and hosts."""
