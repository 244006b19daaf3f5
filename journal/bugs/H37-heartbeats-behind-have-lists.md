# H37: heartbeats waited behind have-lists

**How it showed.** On a thin line a laptop called healthy archives dark, though bytes never stopped arriving.

**Cause.** An archive sent every change to its list, whether or not the follower had received the last. Heartbeats queued behind them all.

**Fix.** A follower is sent about 32 KiB of changes, and then no more until it pings. Changes that are held back replace each other. A
follower that has had half of that pings again as soon as its last ping is answered, and not before.

**Test.** `have_lists_do_not_pile_up_ahead_of_a_followers_next_heartbeat` got ten lists for one without the fix, and
`a_follower_asks_for_more_of_a_long_list_at_once_and_for_one_lot_at_a_time` failed too. The script that showed it
found all well, in one run. Seed 90017 of `testing/promises`, at fleet size, was
not replayed.

**Cost.** More pings while lists change quickly. A follower of an earlier build gets long lists only as often as it pings.

**Attacked.** Twenty gateways wrote as fast as they could, and a laptop followed through a proxy at 12 kB a second.

## Heartbeats still came too late

**How it showed.** That laptop raised `holders_dark` after about 25 s, with all four archives healthy.

**Cause.** A heartbeat is good for 20 s from its ping, so each must come within about 10. Four windows of 32 KiB alone take longer than that at 12 kB a second, and replies and batches share the connections. No window is small enough for every line.

**Fix.** An archive stays live while its connection keeps bringing bytes, 2 KiB in every 10 s, with no break since its heartbeat fell due. So what a dead archive left in the buffers of a paused laptop revives nothing. If any other archive answers promptly, the line is
not the cause: it must then bring ten times that, and is excused for 80 s at most. One whose first list is still arriving is not dark, and not yet counted.

**Test.** `an_archive_is_not_dark_while_its_heartbeat_waits_behind_what_is_arriving`. Without the fix it was dark after 20 s.

**Cost.** An archive that dies is missed 10 s after the last of its bytes has arrived. A hostile one that answers no ping, but keeps sending, counts for 80 s and not 20; or for as long as no other answers promptly. It could as well have answered.

**Attacked again.** On real processes, two holes showed, and both broke the 30 s within which a silent archive is to be reported.

- An archive was paused while a laptop fetched a large object from it at 4 kB a second. What was left in the buffers kept it a copy for 44 s. Now nothing excuses an archive that half of the prompt ones, of those that could meet it, say they have lost. The same run then took 7 s.
- A seized archive answered no ping, sent junk, and made a new connection every 50 s. Each passed for a first list, so after 130 s it was still neither live nor dark. That raised no `holders_dark`, and by the code it also keeps out repairs from gateways. The 80 s now run from its last
  heartbeat, over all connections, and only a heartbeat ends darkness. It was dark after 79 s.

The tests are `bytes_that_are_still_arriving_do_not_keep_live_an_archive_that_the_others_have_lost` and `an_archive_that_answers_no_ping_does_not_put_off_being_dark_by_connecting_again`, and both failed without this.
A ping that waits behind a node's own uploads is another bug, H50.

## The excuse was silent

**How it showed.** An archive that kept sending, and answered no ping, counted as a copy for 80 s or more, and `status --check` passed.

**Cause.** Such an archive looks the same as an honest one on a thin line, and the node took it for that without saying so.

**Fix.** Once a heartbeat is 20 s old, the node says that it cannot tell (`unsure`), and names the archive. It raises no `below_three` for that.

**Test.** `an_archive_that_keeps_sending_and_answers_no_ping_is_named_within_30_s` found nothing said after 30 s without the fix.

**Cost.** On a line that is so full, `status --check` and `/healthz` do not pass until the heartbeats are fresh again. `--notify` sends nothing for `unsure`.

An archive that fetched through a proxy at 6 kB a second was `unsure` in this way for the last 50 s of a run of 70. Before that, one look in fourteen found a false `holders_dark` and `below_three`. That was not traced, and is kept under H50.

**Attacked.** On a healthy mesh under light load, a tester found `status --check` passing in all 182 looks. A paused archive was dark after 10 s, and all was well within a second of its waking. No thin line was tried.
