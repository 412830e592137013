"""Gives the installed packages of a host the contents that the driver has."""
