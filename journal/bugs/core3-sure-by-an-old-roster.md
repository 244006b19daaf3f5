# core3: an emptied archive was sure by the roster in its backup

**Who found it.** A model that tested the quorums, on real processes.

**How it showed.** Two of five archives lost their data, and one got back an `identity` that named only itself. `get` then gave an old version with no warning.

**Cause.** It made a certain read of itself, and stayed sure when it learned of the others. Its roster stayed "fresh" likewise.

**Fix.** An archive is sure only for the lists in which it read. A roster stays fresh only once it has been so among three archives. See [the design](../proof-for-one-list.md).

**Cost.** The first two archives of a mesh are unsure from the admission of the third until that has started.

**Test.** The simulator with `--lists`, which failed before the fix. `sure-in-any-list` plants the bug again.
