# H13: a watched folder that hangs stops the gateway, with no alert

**How it showed.** A share stopped answering. Nothing more was saved and no alert came, and after a restart the node never sent its backlog.

**Cause.** Only the watcher's own thread raised `watch_gone`, and it was stuck. The start resolved the folder's path before the network was started.

**Fix.** The start asks on another thread, and goes on after five seconds: each scan makes the same check. A task raises `watch_gone` if the watcher has waited for one answer through eight intervals, or 15 s if that is more.
A long scan raises nothing, since each file and each block is an answer.

**Test.** `a_folder_that_hangs_is_an_alert_and_keeps_no_backlog_from_being_sent`, on a FUSE mount that nothing serves. Without the fix the node does not start.

**Cost.** An idle gateway wakes once more in 40 s.

**Second fix.** Before each scan, `sync -f` tries each card that the kernel lists inside the folder (`watch/cards.rs`). It is a process, since a gateway has no fifth thread. A card that has not answered in two seconds is left out until it does, and
after 15 s that is `watch_gone`. No cursor is erased meanwhile. `a_card_inside_the_folder_that_hangs_is_an_alert_and_the_rest_is_still_saved` saved nothing without it.

**Its cost.** One process and one flush of the card at each scan, for each card inside the folder.

**Still open.** A card that begins to hang after its trial, and before that scan has ended, stops the watcher as before, with its alert. So does any on a machine that has no `sync`. A restart now gets round the first.

**Looked at again,** and not changed. The stuck thread has the cursors, and may wake at any time, so a second watcher could not safely take them over, and a gateway has no thread for one.
It would take a process that does all of a card's listing and reading.
Nor can the stuck call be cut short: a share or a card that has not answered heeds at most a signal that ends the whole process.
