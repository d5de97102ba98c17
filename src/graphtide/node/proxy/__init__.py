"""The proxy, which is all that readers and writers can reach of the log."""
