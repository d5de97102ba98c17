"""Using NATS through its documented client protocol and JetStream's API."""
