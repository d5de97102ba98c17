"""Breaking a cluster under load, and recording what its clients send and get back.

`recording` runs the client processes, `faults.injector` does the breaking, and
`checkers.black_box` judges the record. Each can be used without the others.
"""
