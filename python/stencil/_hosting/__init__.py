"""Runs on a worker, in one process for each core: loads snapshots and calls their kernels."""
