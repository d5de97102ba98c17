"""Finding a model's `Program` by watching its forward pass, so that any way of writing it will do.

`tracer` follows what each tensor stands for, as one of the `symbols`. `row_functions` and
`graph_functions` say what torch's and PyG's functions make of those, and add to a `builder`.
Where the model aggregates, `messages` turns what it computed for each arc into what can be served.
Meanwhile the `gate` makes sure that the model's own code has no other path than the one watched.
"""
