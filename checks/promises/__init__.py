"""Records what clients send and get back while nodes fail, and judges that by each promise."""
