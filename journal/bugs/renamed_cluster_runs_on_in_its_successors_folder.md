# A renamed cluster ran on in its successor's folder

**How it showed.** After `mv shop old && mv new shop`, the old supervisors restarted their programs on the other cluster's data. `up` timed out, and `down` left 16 processes.

**Found by.** The tester of the operator's tools.

**Cause.** A supervisor or watchdog asked only whether the path of its lock existed.

**Fix.** It keeps its run folder open, and stops once that path leads to another.

**Test.** `test_a_node_whose_folder_gives_its_name_to_another_stops`.

**Cost.** None.
