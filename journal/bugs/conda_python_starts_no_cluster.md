# No cluster started on conda-forge's Python

**How it showed.** With or without TLS, `up` said only that a log node "keeps failing". The node's output had an `AttributeError` for `os.memfd_create`.

**Found by.** Installing Graphtide on conda-forge's Python 3.12 and 3.14.

**Cause.** A log node passes its server's settings, which hold the token, in a file that is on no disk. CPython offers `os.memfd_create` only if the C library that it was
*built* against has it (glibc 2.27). conda-forge builds against an older one, so that its packages run everywhere.

**Fix.** Call the C library of the machine through `ctypes`, on every Python. To find others of the kind, we listed each name of the standard library that the source
uses, and looked each up on conda-forge's 3.11, 3.12 and 3.14. This was the only one missing.

**Test.** `test_secrets_are_kept_in_memory_by_a_python_without_memfd_create`, in `tests/system/test_tls.py`.
