# sluice9: one bucket's outage makes an orphan of a sound delta

**Who found it.** A model tester found it.

**How it showed.** The class is WRONG, and the trigger is an ordinary fault. One of three archives has moved a watched file of 1.5 MB to its cold store, which then answers 503. The gateway sends a change of four bytes. The two other archives have the file on their own disks. Yet `sync` stands still for 60 s, as does any `put --wait` meanwhile, and then exits 3 with "1 file went as a change to what the archives in reach could not give". In a longer run, the next version crossed the radio whole. That breaks P28, by which an outage of the bucket is not taken for rot, and the limit that a file goes whole only "if no archive in reach has the version that a delta builds on". No data is lost. It showed in 4 of 4 plays, and the control passes. It did not show in one play among five archives, where others could sign.
The script is `sluice9_one_buckets_outage_makes_an_orphan_of_a_sound_delta.py`.

**Cause.** `on_reread` in `crates/sync/src/holder/reread.rs` waits `FETCH_WAIT`, which is 60 s, for a large base to come from the bucket. The search in `bases.rs` gives up after `PATIENCE`, which is 60 s from the same start. So by the time that the archive asks the others, `gives_up_at` has passed. It pulls from none of them, and signs that the base is unreadable.

**A fix to try.** Ask the other archives at once if the bucket is known to be down, and count `PATIENCE` from the first asking.
