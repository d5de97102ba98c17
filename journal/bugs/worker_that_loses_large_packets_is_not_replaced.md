# A worker that lost large packets was not replaced

**How it showed.** With packets over 1,500 bytes lost between one worker and its peers, no write could be read for 60 s, while a spare stood
idle. The workers met, their first large message stuck, and 4 s later they met again.

**Found by.** The independent check of the promises.

**Cause.** Meeting and probing took only small packets, and what was known of a stuck connection ended with its epoch.

**Fix.** The handshake sends 9 KiB there and back. So such workers do not meet, both ends know whom they lack, and the case is that of a whole
cut, whichever way the packets are lost. Probes begin the same handshake, and so does a spare's test of itself. A peer that does not
answer even the short message before it is busy, and its link is not blamed.

**Test.** `test_a_link_that_loses_large_packets_keeps_workers_apart_and_counts_as_cut` in `tests/node/exchange/test_rendezvous.py`.

**Cost.** One more round trip and 18 KiB for each connection of an epoch. The handshake of `peer-8` has changed.
