# pool4: a newcomer that starts just after a death stops reads

**Who found it.** A model that attacked the later fixes, on real processes. It is a regression from [gauge8](bug-gauge8-spare-holds-back-a-safer-list.md), but for the form in which both newcomers start together, which is older.

**How it showed.** A mesh of three had admitted two more. One of the three was frozen, and a newcomer was started up to ten seconds later. `get` then exited 3, even once the other newcomer ran too. After a kill it was the same, and `remove --force` of the dead one ended it.

**Cause.** gauge8's fix rests on all three of a list having to vote. But `Voters::of` asks for two, and those still counted the dead one as in reach. So `is_safer` had them propose the list of five. Its reads need three archives that are sure, and a newcomer could now become sure only by such a read.

**Partly fixed.** gauge8's fix was undone, so only the older form is left. For that, an archive could vote for a proposal only after a fresh roll call that all who stay of a small list have answered. A small list cannot be handed over without them anyway. That would leave only a death between the proposal and the completion.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
