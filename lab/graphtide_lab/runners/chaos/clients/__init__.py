"""The client processes. They use only the public client and commands, and run until `stop`.

`__main__` has the table of their names, which are what a scenario's `clients` lists.
"""
