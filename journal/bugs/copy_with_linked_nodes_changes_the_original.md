# A copy with linked nodes changed the original

**How it showed.** `nodes/` was a link to another disk, which `cp -a` kept. A vertex that was removed after `up --copy` was gone from the original too.

**Found by.** The tester of the operator's tools.

**Cause.** `require_separable` looked only for hard links.

**Fix.** It refuses any symbolic link that leads out of the folder.

**Test.** `test_a_copy_that_shares_data_with_the_original_through_a_link_is_refused`.

**Cost.** A copy whose link leads to data of its own is refused too, since nothing shows that. Make the link after `up --copy` and `down`.
