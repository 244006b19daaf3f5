# crest1: mesh collapses and stays so

**Who found it.** The model tester `crest`, on the unchanged programs of `2e17df333`.

**How it showed.** The archives drop and redial each other without end. The drain nearly stops, and reads hang. It goes on after the load has gone.

**What it takes.** That storm, with no fault.

**What it breaks.** P6, P19, P20, P113, B4, B11.

**Cause, from reading that commit.** Housekeeping under the engine's lock grows with the overload: `holder/laggards.rs:46`, and `follower/mod.rs:257` and `:975`. Peers then close the connection, by our reading at `follower/heartbeat.rs:338`.

**A fix to try.** Bound the uploads that an archive takes at once. Give housekeeping a share of time. Lengthen the silence allowed while many peers are late, and back off redials.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
