# dark7: an admission just after a death stopped reads and the drain

**Who found it.** A model that attacked the first fixes, on real processes.

**How it showed.** One of four archives was killed, and two more were admitted at once, and not started. The other three could then make no read certain.

**Cause.** They still counted the dead one as in reach, and so proposed the list of six. We first took that for a race. But a death just after the proposal does the same, so noticing deaths sooner would not have helped.
The fault was to give up a list that could spare two archives for one that could spare none, and gain nothing by it.

**Fix.** While the old list works, a list that only adds archives, of which some are not in reach, is proposed only if its reads could spare one more. That wait has a price, which is [gauge8](gauge8-spare-holds-back-a-safer-list.md).

**Cost.** Such a hand-over waits until the newcomers start or are removed, and `list_unsettled` names them meanwhile.

**Test.** `archives_that_have_never_run_do_not_use_up_all_that_a_list_can_spare` and the script. Both failed before.
