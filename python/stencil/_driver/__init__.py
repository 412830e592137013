"""Starts and ends a driver: running its script, finding its cluster, and closing its jobs."""
