# A worker counted part of its heap twice, and stayed near its limit once it was emptied

**How it showed.** `test_removals_make_room_and_an_emptied_worker_is_not_near_its_limit` failed now and then. With a limit of 500 MiB, a worker whose
graph had been removed was at 81% in most runs, and at 85% or 89% in others. It then took fewer additions.

**Found by.** A tester of the fixes for memory, who looked for the cause of that failure.

**Cause.** The thread that writes a server's output started before glibc was told to keep one arena, and so made a second. Later threads were given either, by chance.
A worker measures only the main heap. So what was allocated in the other counted both as resident and as yet to be touched, and what was freed there was not seen.

**Fix.** Every program that keeps one arena says so before it starts a thread.

**Test.** `test_a_worker_has_no_heap_but_the_one_that_it_measures`.

**Cost.** None.
