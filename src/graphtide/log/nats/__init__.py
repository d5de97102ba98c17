"""NATS, on which the log runs. Only `graphtide.log` may import it.

`client` and `proxy` use its documented client protocol and JetStream's API. Whatever rests on the
internals of one release of nats-server is in `server`.
"""
