"""Which edges count under `keep`: their times, expiry, and the latest of each list."""
