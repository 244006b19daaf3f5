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

**Limits.** A heartbeat has to come behind the list that it vouches for. If one round of changes takes over 10 s on the line, archives still
pass for dark.

**Attacked.** Twenty gateways wrote as fast as they could, and a laptop followed through a proxy at 12 kB a second.

**Still open.** That laptop raised `holders_dark` after about 25 s, with all four archives healthy. Its read was right. What the heartbeats
waited behind was not found out.
