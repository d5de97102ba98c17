# A dump made a large worker refuse writes

**How it showed.** A worker at 90% of its limit reported 95% and no room for additions, once its reserve had all that a new dump was given. No release had this.

**Found by.** Reading the changes since `8dc54b33`.

**Cause.** A dump may keep old rows in all that is spare, up to 9% more memory, and the reserve counts that from its start. From about 87% of the limit on, that left nothing.

**Fix.** A dump gets at most four fifths of what is spare.

**Test.** `tests/node/worker/test_capacity.py`: a dump leaves room for additions.

**Cost.** A dump that cannot keep a tenth of the rows is made between two windows, and reads go stale meanwhile. It now takes a quarter more spare memory to avoid that.
