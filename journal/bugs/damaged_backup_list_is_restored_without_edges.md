# A backup with one flipped bit in its list was restored without edges

**How it showed.** A digit of `clock_ms` in `backup.json` changed. The restored clock was months ahead, and all 100 edges were dropped as too old.

**Found by.** The tester of the operator's tools.

**Cause.** The list had the checksum of every file but itself.

**Fix.** It has one of its own bytes, and format 2. A list passes without one only if it also says format 1, so no single bit can switch the check off.
A second file for the checksum could have been lost alone, and earlier releases ignore a new field.

**Test.** `test_every_flipped_bit_of_a_backups_list_is_refused` and `test_a_list_from_before_checksums_is_accepted`.

**Cost.** A list that was reformatted needs `--unchecked`. Those of 0.4.0 and earlier stay unprotected.
