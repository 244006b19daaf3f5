# A12: strangers took every place, and hostile archives' lists added up

**How it showed.** A stranger who held connections to the S3 or dashboard port kept others out. Strangers on an archive's port pushed out a machine that it did not yet know.
Hostile archives could each add about 75 MiB of have-lists to another.

**Cause.** Places went to whoever came first or last, and each bound on memory was for one connection.

**Fix.** On the local ports, connections wait in the process, and addresses take turns (`frontends/accept.rs`). One with many places gives up those that have shown no
signed request within a second. On an archive's port, the stranger or handshake that makes way is from the address with the most. An IPv6 /64 counts as one address.
Relayed lists, the copies of those that we relay, hearsay, long queues of unsent messages, and lists that are much longer than our own each have one bound for all peers.
Whoever has the most is dropped. No list is cut short, since it would pass for all that its archive has.

**Test.** `a_client_does_not_wait_behind_the_strangers_of_another_address` waited behind them all. In `the_lists_of_many_hostile_archives_share_one_bound_on_memory` the archive took 313 MiB.
`strangers_who_come_often_do_not_crowd_out_a_new_machine_at_another_address`, `handshakes_that_never_end_push_out_only_those_of_their_own_address` and
`peers_that_do_not_read_share_one_bound_and_short_queues_are_never_dropped` use calls that are new.

**Cost.** With more than 1,024 connections waiting at a local port, the newest of the busiest address is closed. While any wait, a slow client of a crowded address can lose
its dashboard connection after a second. A stranger who shares the client's address, or has more addresses than there are places, is not told apart.

**Attacked.** 1,600 signed reads by 400 S3 clients at one address all got their answers. With 27 hostile archives on the wire, lists, unfinished parcels and long frames took an archive to 155 MiB.
But each that read no replies could also leave 512 queries waiting, of 14 kB each, and with those it took 370 MiB. Beyond 48 each, archives now share one queue's worth, and the rest are told to ask again.
`archives_that_read_no_replies_share_one_bound_on_the_queries_that_wait` saw all of them queued. Long lists and such queries together took 299 MiB before, and 146 MiB after.

**The bounds added up.** While uploads filled their own budget, which alone took 201 MiB, 27 hostile archives took an archive to about 310 MiB.

**Tried, and not kept.** With half the budget for uploads, 64 MiB, those alone took 146 MiB. The script then took 258 MiB, and 271 with longer lists: about 70 for queues and frames, and 40 to 55 for lists. Other settings of the allocator
saved 10 at most. So that would have made storms queue sooner, and still not kept the bound. One budget for both cannot keep it either, since uploads that came first cannot be pushed out.

With later changes the script peaked at 246 MiB, so its liars now send lists twice as long. The archive then took 259 MiB. The script ends as soon as the bound is passed, and the peak depends on timing, so it counts as a race.

**One bound for the archives, tried and undone.** All that other archives make an archive hold was added up: queues, half frames, queries and notes that wait, relayed lists, and what their own lists have beyond ours.
They got 12 MiB, and half of what uploads leave. Beyond that, whichever held the most was dropped, with its list if that was long. The script took 266 MiB before, and 225 to 231 MiB after.
With 1,800 connections that upload at once, which alone took 227 MiB, the attack still took an archive to between 256 and 269 MiB. A budget of 96 MiB for uploads left the 227 MiB as they were.

A tester who attacked it found that it dropped honest archives. With 420 producers, three archives that had addresses and 27 that had none, 1,680 slow uploads made one hang up 13 times in 17 s.
With such uploads at all three it hung up 41 times in 11 s. That run then stalled for minutes, on an overloaded machine, and was not traced.
In such a mesh an honest archive has 26 lists relayed to it, and one with an empty disk hears 29 that are all longer than its own. Each is a megabyte or two, which is more than a 29th of what a storm leaves. So no share is both safe for them and small enough.
Dropping honest archives takes no attacker, and comes just when they are needed. The old bug takes two dozen hostile ones, so it is the lesser, and the bound was taken out.
`a_storms_uploads_cost_an_empty_archive_none_of_the_long_lists_of_the_others` failed with it.

**A limit.** The bounds add up, as above.
