# H42: a laptop raised `pins_behind` before it had dialled anyone

**How it showed.** In seed 700067 of `testing/together`, a laptop was restarted with `--keep all` while every archive was up, and had the alert a quarter of a second later.

**Cause.** The keeper's first round runs before there is a connection, and counted all that it owed as not to be had.

**Fix.** A round that began while the first connection was still to come raises no alert for that, and the next round tries the same batches.

**Test.** `a_laptop_that_has_yet_to_reach_an_archive_does_not_say_that_it_could_not_fetch` saw the alert without the fix.

**Cost.** A laptop that starts with no link can take until the keeper's next round, at most a minute, to raise the alert.

**Attacked.** A laptop was started with `--keep all` while every archive was paused. The alert came after 60 s, and went when they resumed.
