# T26: a few dozen of a thief's notes stopped laptops from reading, even after its removal

**How it showed.** A tester who attacked [T21](T21-endless-dials.md)'s fix found it, on real processes. A stolen admin signed 1,024 records, and then notes that named them all as heads, of 33 kB each.
With 48 such envelopes on the archives, the admin's `sync` timed out, before it had removed the thief and after. Another laptop could not read what was saved next. That is older than T21's fix.
With 48 such rewraps of one capsule, a laptop could not read that capsule's file, before the removal or after.

**Cause.** Notes were put in messages by their number: 128 to a `Give` or a `Push`, and 32 with a capsule. Those came to more than a frame, so the peer hung up, and then asked for the same again.

**Fix.** A `Give`, `Push` or `PassOn` ends with the note that takes it to 512 KiB. After a `Give` of that size, the rest are asked for again. A capsule goes with about 128 KiB of rewraps at most, and among the live ones the small go first.
No envelope of over 8 KiB is given to a gateway to relay. That was found by reading, and has no test.

**Test.** `envelopes_that_name_a_thousand_heads_are_all_pulled_in_messages_that_fit_a_frame` and `rewraps_that_name_a_thousand_heads_neither_overflow_a_reply_nor_crowd_out_an_honest_one` failed without the fix.
Both scripts that showed the bug now find all well.

**Cost.** None below 4 KiB a note, which is about 80 heads. An earlier build does not ask again for the rest of a `Give` until its next pull.

**Attacked.** A tester read the change, and reran the floods of envelopes and of rewraps on real processes. Laptops synced and read, before the thief's removal and after. No other flood was tried.
