# A04: one byte a second stopped all repair of a gateway's objects

**How it showed.** A hostile archive answered a request with a large parcel that never ended. No honest archive fetched anything of that gateway again.

**Cause.** Large parcels were exempt from the time limit, and a producer has one request open.

**Fix.** Such bytes cannot be checked before their end, so the answer is neither given up nor blamed. It becomes *overdue* after 15 s, plus its source's queue, plus a second
for each 4 kB of its first MiB. It then no longer counts as the producer's request, its archive is asked for nothing more while it lasts, and another is asked.
If that one proposes the object that is already coming at 4 kB/s, it is declined, as before. A producer has one overdue source at most, so a thin line of our own is not split further.

**Test.** `another_archive_is_asked_beside_a_large_answer_that_never_ends` saw no second request in 400 s.

**Cost.** An object that comes slower than 4 kB/s may be fetched twice.

A laptop that keeps everything is not asked before it is sent an object, so there every byte earns time, and not only the first MiB. No repair rests on a laptop.

**Attacked.** One liar that dripped, and hung up after 25 s to begin again, did not stop a repair. Two that drip do.

**Still open.** A second hostile archive takes the one request that goes on beside the overdue one, and nothing more of that gateway is
fetched. To lift the bound would split an honest thin line among all the archives, and no fix was tried.
