"""The client processes. They use only the public client and the HTTP API."""
