# `is_undirected` was frozen for a kind that the example lacked

**How it showed.** A model made the edges of kind 5 undirected unless they were. The example had none, so that was skipped for good.

**Found by.** The tester of the models.

**Cause.** A true answer on a trial was taken to hold on every graph, and an empty list is undirected.

**Fix.** The answer stands only if the edges are known to go both ways, with attributes that do not depend on their ends. Later trials also have edges of every kind that the model has named, so that two empty lists do not pass for equally long.

**Test.** The tests of kinds in `tests/pyg/test_open_questions.py`.

**Cost.** None.
