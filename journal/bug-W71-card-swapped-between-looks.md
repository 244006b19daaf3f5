# W71: a card that was swapped between two looks lost its rows in silence

**How it showed.** The logger began its file again on a blank card, and `get` gave only the new rows, with no warning. A tester of the clients found it.

**Cause.** The watcher remembered that the folder was a mount, and not which. So the file seemed to have been replaced in plain view.

**Fix.** Each look notes the device, the mount's number and the file system's id, for the folder and each card in it. A change counts as having lost sight (`Presence::has_new_card`).

**Test.** `a_card_that_is_swapped_between_two_looks_is_not_taken_for_the_loggers_doing` got no warning without the fix.

**Cost.** Three more calls for each card at each look. Before Linux 6.8, two cards whose file systems give no id can still look alike, and other systems have only the device to go by.

**Attacked.** A tester read the change, and played its script again, which passed. No other fault was tried.
