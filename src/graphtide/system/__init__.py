"""What processes need of the operating system: files, locks, limits, sockets and TLS."""
