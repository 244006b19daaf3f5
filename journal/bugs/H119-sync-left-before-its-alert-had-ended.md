# H119: a laptop's `sync` left before it had ended its alert

**How it showed.** A full run of the tests found it, on a loaded machine: `a_laptops_loss_is_no_longer_an_alert_once_its_disk_is_replaced`
timed out. Run again and again, it failed 12 times in 300. A laptop had reported a loss, been given a new disk, and synced. Every
archive went on showing `gateway_saved_lost`, which breaks P20, and would have until the laptop next ran.

**Cause.** A signed alert stands until its author signs that it has ended. A new disk does not know of the alert until an archive shows it,
and then makes another visit. But the `sync` of a laptop that lists the whole set waited only to catch up, and not for any visit. In each
failure the laptop had written its new word to its disk, and no archive had it: the process had ended first. Gateways, and laptops that keep
only their own, already waited.

**Fix.** A laptop's `sync` waits until a word on its alerts that is owed, or on its way, has been welcomed (`Engine::is_alarm_heard`).
An archive sends its reports ahead of the heartbeat that `sync` waits for, so the laptop knows by then. If the session ends before the
welcome, the next visit has the word again. One visit is enough for each `sync`, so a liar gains nothing by showing an old word again and again.

**Test.** `a_laptop_that_runs_only_to_sync_stays_until_the_end_of_its_alert_has_been_heard` loses up to two such visits, and stops the laptop as
soon as its `sync` returns. It failed without the fix.

**Cost.** A round trip or two in the `sync` of a laptop that has a loss to tell or an alert to end, and a change of archive if the first does not answer.

**Attacked.** A tester played it on real processes, with four archives. With one archive's flushes stalled, the alert outlasted a wiped laptop's `sync` in three cases of four before the fix, and in none after it.
No `sync` hung that had not before: with an alert that stood, with each archive in turn paused, killed or unable to dial, and with archives of `313f794`. Those show the alert until they are upgraded, as they did before.
A stalled archive cost a laptop that had a word to tell about 5 s, which is as long as an admin's commands wait for their sync. Four cost 11 s.
No liar was played. By the code, one that withholds its welcome and claims a queue can keep such a `sync` waiting for two minutes or more, and can ask for that visit if it has kept an old alert of the laptop's.
