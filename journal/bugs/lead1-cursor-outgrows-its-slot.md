# lead1: one cursor outgrew its slot, and no watched file was saved

**How it showed.** A model that followed up earlier testers' leads found it. A gateway with no link had one log with unsent parts at all
four priorities. From then on it saved nothing of any file, and another log's rows were lost when its logger began it again.

**Cause.** Each cursor has one sector of 512 bytes. That one needed more, so every commit of the cursors failed, and no piece is saved before a commit.
The test of the fullest cursor set only the fields that existed when it was written.

**Fix.** Three fields of a cursor are hints, which a cursor whose file has gone does without already. A cursor that is too long gives them up
on the disk, the cheapest first. All the other fields fit together at their longest.

Slots of two sectors were the other choice. They need a migration on a card that may be full, double the file, and can be torn by a power cut.

**Cost.** Only after a restart, and only for such a cursor: its last line waits afresh, and at worst its file is saved again.

**Test.** `the_fullest_cursor_fits_its_slot_and_keeps_all_but_its_hints`. It names every field, so a new one does not compile until it is counted.
