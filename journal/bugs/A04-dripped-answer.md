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

**Fix, for any number of them.** A second archive that dripped took the one request that went on beside the overdue one. Now any number of answers may be overdue
if they keep up 4 kB/s. Of those that do not, a producer keeps the first, and any later one is withdrawn, with its spool kept. Archives that have been overdue are asked
only while the others claim nothing that we lack, and then in turn. Overdue answers together count as one source against the line's budget.

**Test.** `however_many_archives_drip_the_one_that_has_real_objects_is_asked` never saw the honest archive asked.
`a_line_of_our_own_that_crawls_is_shared_by_two_answers_at_most_and_the_first_is_left_to_end` guards the honest case.

The simulator's new liar (`--tricks`, seeds 109 and 180) showed that one drip also held up for good the `sync` of a laptop that keeps everything, with no alert. An overdue answer now
counts as silence, so after 45 s its archive is asked to show the signed batch. An honest one does. One that cannot stops counting, and `audit_failed` names it:
`an_archive_cannot_hide_a_made_up_claim_behind_an_answer_that_never_ends`.

**Cost.** On a line of under 8 kB/s, the second answer is broken off and resumed again and again until the first ends. Each liar can still put a repair off by one turn:
15 s for a drip, and up to eight minutes if it claims a queue and sends a MiB first.

**Attacked again.** The script finds all well. But the fix harmed an honest laptop that keeps everything, on a line of 64 kbit/s. Once its first answer had stumbled and become overdue, another always ran
beside it, so it never kept up again: 16 MiB took 6,520 simulated seconds, and about 2,400 with the rule taken out. Now, when the second is withdrawn for crawling, a first that has kept up 1 kB/s is tried alone again.
`a_laptop_that_stumbles_on_a_thin_line_does_not_fetch_an_object_twice_over` failed without that. A liar that keeps up 1 kB/s gains one more turn for each accomplice that crawls.
