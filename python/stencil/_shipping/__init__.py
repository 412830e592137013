"""Runs in the driver, at each launch: takes a snapshot of a Python kernel and sends it."""
