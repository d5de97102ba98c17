# Feast found a relative `token_file` only from its repository

**Found by.** A review.

**Cause.** The store opened the path as it was. Feast takes the other paths of `feature_store.yaml` from the repository.

**Fix.** So does the store, for `token_file` and for a `target` that is a folder. A file that cannot be read raises `InvalidInput`, with its whole path.

**Test.** `test_paths_are_found_from_the_repository` in `tests/connectors/test_feast.py`.
