# H13: a watched folder that hangs stops the gateway, with no alert

**How it showed.** A share stopped answering. Nothing more was saved and no alert came, and after a restart the node never sent its backlog.

**Cause.** Only the watcher's own thread raised `watch_gone`, and it was stuck. The start resolved the folder's path before the network was started.

**Fix.** The start asks on another thread, and goes on after five seconds: each scan makes the same check. A task raises `watch_gone` if the watcher has waited for one answer through eight intervals, or 15 s if that is more.
A long scan raises nothing, since each file and each block is an answer.

**Test.** `a_folder_that_hangs_is_an_alert_and_keeps_no_backlog_from_being_sent`, on a FUSE mount that nothing serves. Without the fix the node does not start.

**Cost.** An idle gateway wakes once more in 40 s.

**Still open.** While one card inside the folder hangs, the other files are not saved either. The alert stands meanwhile.
