# leat6: a restored card's file ends the warning of a lost one

**Who found it.** A model that tested the operator's tools, by putting back cards that held files back.

**How it showed.** A card was put back from an image, which lost a held-back version. Reads warned, until a courier collected another held-back file.
Then `get` gave the older version in silence, and `recover read` exited with 0. `3246982c` does the same.

**Cause.** `Outboxes::overtaken` subtracts the whole held-back log from what the dead card had saved, though part of that log is the restored card's.

**Not fixed.** The test is `testing/known/bugs/leat6_restored_cards_file_ends_the_warning_of_a_lost_one.py`.
