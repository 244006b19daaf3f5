# W71: a card that was swapped between two looks lost its rows in silence (partly open)

**How it showed.** The logger began its file again on a blank card, and `get` gave only the new rows, with no warning. A tester of the clients found it.

**Cause.** The watcher remembered that the folder was a mount, and not which. So the file seemed to have been replaced in plain view.

**Fix.** Each look notes the device, the mount's number and the file system's id, for the folder and each card in it. A change counts as having lost sight (`Presence::has_new_card`).

**Test.** `a_card_that_is_swapped_between_two_looks_is_not_taken_for_the_loggers_doing` got no warning without the fix.

**Cost.** Three more calls for each card at each look. Before Linux 6.8, two cards whose file systems give no id can still look alike, and other systems have only the device to go by.

**Attacked.** A tester read the change, and played its script again, which passed. No other fault was tried.

**What is left.** A tester showed the case of the older kernels on real processes, with a filter that refuses the call for a mount's unique number. Two cards with no id, mounted in turn from one reader between two looks, pass for one,
and the first card's rows drop out with no warning. They stay in `ls --versions`. That breaks P60. The script is in `testing/known`, and no real older kernel was tried.
A watch on the kernel's table of mounts might narrow it, but that does not say which mount changed. No such fix has been tried. A look that finds no card mounted is enough for a warning.
