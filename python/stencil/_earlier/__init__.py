"""Lets the jobs that earlier releases began go on: it reads the kernels that their logs hold."""
