# lead11: one wrong clock skips the 30 days of shares

**How it showed.** A model that followed other testers' leads found it. Archives heard of `copies 3` while their clocks were slow, or started once with fast ones. The change was in force seconds after it was signed.

**Cause.** An archive added the time by which its clock had moved between two runs to its age.

**Fix.** It counts only the time for which it has run. It stores that after an eighth of each run, but at most once a minute and at least once an hour, so short runs add up too.

**Cost.** An archive that is off half of the time takes 60 days to follow `copies`, and to take another for seasoned. Archives that disagree cost a spare copy, or a late one.

**Another option.** Taking the age that other archives bear out would spare that. It needs a new field, and a thief's archives would have a say in it.

**Test.** The script in `testing/known/settled`, which failed before.
