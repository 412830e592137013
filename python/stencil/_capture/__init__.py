"""What a kernel captures, as both the driver and a worker's host need to see it.

`_shipping` and `_hosting` build on this package, and neither imports the other.
"""
