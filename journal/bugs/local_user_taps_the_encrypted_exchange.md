# A local user could tap the exchange of a TLS cluster

**How it showed.** The user `nobody`, with no token, read features on their way between two machines. It bound the Unix name of a
remote worker, and passed all bytes on over TLS of its own.

**Found by.** The review of `4293658`.

**Cause.** A worker trusted whoever listened under that name, and its greeting was the same on any connection of the epoch.

**Fix.** Both ends of a Unix socket ask the kernel for the other's user, and a stranger there means TCP. Greetings answer two
random numbers, and cover the TLS session's exported key or the Unix socket's name, so they can be neither replayed nor passed on.
A worker whose name is taken starts without it.

**Test.** `tests/node/exchange/test_rendezvous.py`.

**Cost.** One more round trip when workers meet, and peer format 8. Workers of different users on one machine, or of the user
`nobody`, now use TCP.
