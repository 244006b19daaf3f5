# card46: idle database keeps a small one from being saved

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** A small declared database is not saved. Rows that it drops after `sync` exits 0 are lost. There is a remark, but no alert or `not_saved`.

**What it takes.** An idle WAL database of 20 MB lies beside it.

**What it breaks.** Q122, Q152, Q159.

**Cause, from reading that commit.** `matching/checking.rs:246`: all files share one allowance. The stated limit covers only the large, busy file itself.

**Fix.** Each name has an allowance of its own (`watch/allowance.rs`). Each `sync` also gives a database one snapshot beyond that, so a large busy one is no longer passed over either.

**Cost.** The allowance no longer bounds the sum. Ten busy files can each take 16 MiB at first and 4 MiB an hour, where they shared that. A monthly budget still bounds the radio. Each `sync` can cost one copy of each busy database on the card, and its changes on the radio.

**Tests.** Its script in `testing/known/settled`, `one_file_spends_nothing_of_anothers` and `a_sync_gives_a_database_one_snapshot_beyond_its_allowance`.
