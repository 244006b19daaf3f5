# pool4: a newcomer that starts just after a death stops reads

**Who found it.** A model that attacked the later fixes, on real processes. It is a regression from [gauge8](gauge8-spare-holds-back-a-safer-list.md), but for the form in which both newcomers start together, which is older.

**How it showed.** A mesh of three had admitted two more. One of the three was frozen, and a newcomer was started up to ten seconds later. `get` then exited 3, even once the other newcomer ran too. After a kill it was the same, and `remove --force` of the dead one ended it.

**Cause.** gauge8's fix rests on all three of a list having to vote. But `Voters::of` asks for two, and those still counted the dead one as in reach. So `is_safer` had them propose the list of five. Its reads need three archives that are sure, and a newcomer could now become sure only by such a read.

**Fix.** gauge8's fix was undone, which left the older form. For that, `propose` now waits until the newcomers have caught up, if the new list's reads could otherwise spare none. They catch up by a read of the old list, which one death does not stop, and stay sure while both lists are live.

**Also weighed.** A fresh roll call before each vote would still have left a death between the proposal and the completion.

**Cost.** Such a hand-over begins a heartbeat later. If no newcomer can catch up, it waits, as it does for those that have not started.

**Test.** Its script in `testing/known/settled`, which failed before.
