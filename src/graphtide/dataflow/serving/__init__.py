"""Answering reads from the last window that was published."""
