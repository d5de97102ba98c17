"""A partition's snapshot: its format, writing it, and restoring from it."""
