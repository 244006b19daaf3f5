# K32: a removal during an upgrade missed the older archives, and `remove` said that all was well

**Who found it.** It was a stated limit. A model reproduced it on real processes, from `090a275`.

**How it showed.** Three of eight archives were not upgraded yet. `remove` exited with 0, and an older gateway went on sending them data that the removed laptop read.

**Cause.** Machines of different protocols trade nothing, not even the roster, and `remove` took those archives for dark ones.

**Fix.** `remove` stores and spreads the removal, names each archive that it turned away, and exits with 3. The older programs cannot be changed, so the leak lasts until the operator stops or upgrades them.

**Cost.** None.

**Test.** Its script in `testing/known`, which needs the earlier release.
