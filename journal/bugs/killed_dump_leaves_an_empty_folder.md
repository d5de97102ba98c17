# A dump that was killed before its first file left an empty folder for ever

**How it showed.** The next dump to the same target did not delete that hidden folder, as it is promised to.

**Found by.** The check of the promises (P125).

**Cause.** Empty drafts were spared, since their owners might be about to lock them.

**Fix.** They are deleted too. An owner that finds its draft gone makes another.

**Test.** The last two of `tests/system/test_files.py`.

**Cost.** None.
