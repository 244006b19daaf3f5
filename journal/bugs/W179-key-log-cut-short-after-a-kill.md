# W179: `verify` passed a killed archive whose key log had lost its last envelopes

**How it showed.** In the recorded check, an archive was killed and its key log cut short, and `verify` said "Intact" (seed 18014). A tester then showed it with the envelope of a new laptop. Nothing was lost, since the next sync fetched that again. It breaks P23.

**Cause.** A key log's length is known only from the index's last checkpoint. The note of what is held ([W29](W29-shortened-segment.md)) has positions, and so speaks for capsules, but not for envelopes or rewraps. What was left looked like a write that a crash had torn.

**Fix.** On an archive, a commit that stores a note saves the index too (`Store::put_note`). If the index is lost along with the log's end, such a cut still goes unseen.

**Test.** `a_killed_archive_knows_that_its_key_log_has_lost_an_envelope` fails without the fix.

**Cost.** Those commits wait for the index. They come with an admission or a removal, and throughout the rewrap that follows one. A rewrap of 3,000 keys took 2.6 to 3.1 s, against 2.4 to 2.8, in six runs each on a busy machine, and an archive's folder grew by 4.0 MB meanwhile, against 1.5.
If something else has left only 200 to 500 kB free, a rewrap now stalls with `disk_full`, where it had finished.

**Attacked.** `verify` found 51 of 51 logs that had been cut, and passed 26 of 26 sound ones. An archive that its own data has filled rewraps as before.
