"""Finds what the driver has changed in installed packages (`journal/packages.md`)."""
