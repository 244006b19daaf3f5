# H46: an archive lacked the same objects for minutes, with an idle line

**How it showed.** Once, in a whole fleet on an overloaded host (seed 7402). An archive lacked the same 43 objects for three minutes, and stayed `catching_up`. A gateway was sending a large object at 4.4 kB/s.

**Cause.** The run was not replayed, so which cause it met is not known. Reading the fetcher for whatever can park a need showed two, each of which lasts as long as one slow transfer.

- An archive turns down a large object of which another copy is arriving at 4 kB/s or more. An answer ends with such an object, and the next request began at it again. So nothing behind it in that log was ever asked for.
- A request to a gateway, for what no live archive had, ended only if the gateway fell silent. It held that producer's one request, even once archives were back that had everything. Four of them could also take the whole budget of the line.

**Fix.** A large object that is coming by another way goes last. A request to a radio holds neither the producer's turn nor any of the budget, and is withdrawn once a prompt archive claims its first position. Radios get at most half of all requests.

**Test.** `a_large_object_that_is_coming_slowly_by_another_way_keeps_nothing_behind_it_waiting` and `a_request_that_waits_on_a_busy_radio_keeps_no_archive_from_being_asked`. Without the fix, the rest was never asked for in either.

**Cost.** None.

**Attacked.** Two archives were killed and wiped in turn while a gateway sent 3 MB at 4.4 kB a second. Each had the 40 other objects, and was `ready`, within two seconds.
