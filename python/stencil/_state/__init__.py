"""Saves and restores a `stencil.State`, and checks that its loop carries nothing else."""
