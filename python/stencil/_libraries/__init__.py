"""Runs in the driver: prepares libraries of C, C++ and Fortran kernels for shipping."""
