"""The proxy as a NATS server: what it reads of a guest's bytes, and what it passes on."""
