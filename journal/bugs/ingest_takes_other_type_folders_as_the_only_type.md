# Files of another type were ingested as the model's only type

**How it showed.** With one edge type, `ingest graph/edges/*/*.parquet` turned the edges in `movie__rev_rates__user/` and
`user__hates__movie/` into ratings.

**Found by.** The review of `4293658`.

**Cause.** A folder that was none of the model's types left its file untyped, and the only type is the default.

**Fix.** Such a folder is refused, in the words of `up --graph`, unless the rows name their own type. That holds for JSON lines too, for
folders further down, and for a typed folder with a model that has no types.

**Test.** `test_the_folder_of_another_type_is_refused` in `tests/connectors/test_files.py`.
