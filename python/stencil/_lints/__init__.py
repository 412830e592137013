"""Runs in the driver: finds the mistakes in a script that would change its answer on a cluster."""
