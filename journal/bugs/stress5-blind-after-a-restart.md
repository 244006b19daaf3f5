# stress5: Live logs went unwatched after a restart

A model that tested large inputs found it. Beside 40,000 old files, four or five of eight rows that stood for ten seconds were never saved.

**Cause.** Each look took up 512 files in the order of the listing, and every old file wanted a turn.

**Fix.** The 512 are chosen by urgency: known files that have changed, then new ones, then unchanged ones, each from the newest down.

**Cost.** A crowd of new files is saved newest first. `sync` still waits until all have been checked.

**Test.** `live_logs_are_saved_at_the_first_look…` in `watch/tests/crowds.rs`, and the bug's script.
