# T06: a removal took 361 syncs to arrive

**How it showed.** An archive that had been away for 400 syncs came back as the only one in reach that had a removal.

**Cause.** `publisher/schedule.rs` doubled the wait of a silent address without end.

**Fix.** The wait stops at 24 syncs, and a longer one that an earlier release saved ends within six. A call that is cut before its records have come is made again at the next sync: once, or for as long as the gateway is stopped.

**Test.** `archives_that_were_dark_for_long_are_asked_within_the_bound` and `archives_that_are_gone_for_good_are_dialled_once_a_day_and_no_more`. The second replaces a test that demanded the doubling.
With `uncapped-waits` planted, the search for sieges finds a page that opens to the thief after 25 syncs.

**Cost.** An address that is gone for good costs a few SYNs a day, where it cost twelve dials in two years.

**Attacked.** With each sync a process of its own, and the archive away for 70 of them, the gateway heard at the first sync after its return.
