"""What the driver and its hosts share to compare installed packages (`journal/packages.md`)."""
