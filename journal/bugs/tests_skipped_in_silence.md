# Tests skipped in silence, also in CI

**A bug of the tests.** Without root, namespaces, `strace` or a C compiler, the tests of full disks, leadership and stragglers were skipped, and CI passed. Three others each had a guard of their own.

**Found by.** A review of the tests.

**Fix.** Where `CI` is set, `tests/conftest.py` turns every skip into a failure: one in a test, a mark, a fixture or a whole file. `.ci/packages` also installs the compiler and the tools for namespaces.

**Test.** `tests/test_skipping.py`.

**Cost.** CI needs root.
