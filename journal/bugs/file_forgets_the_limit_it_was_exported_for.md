# A model's file forgot the limit that it was exported for

**How it showed.** A model with the message `(x_j - x_i) ** 4` was exported with `feature_limit=10`, as its refusal advises. A plain `up` served it with features near 9,000, far beyond the tolerance.

**Found by.** The tester of the models.

**Cause.** Loading a file proves its bounds anew, but that terms cancel well enough is known only from export's trials. The file did not say at which limit those ran.

**Fix.** A program that multiplies rows records the limit. `load_model`, which every command and worker calls, takes it for the default if it is lower, and refuses a higher one.

**Test.** `tests/pyg/test_feature_limit.py`.

**Cost.** Such a model must be exported with the cluster's limit if that is over 10,000, as the docs already asked. Earlier releases refuse its file. Their own files record nothing, and must be exported again.

**Options.** Recording it in every file would have refused plain models at limits that their bounds prove, and changed every file's digest.
