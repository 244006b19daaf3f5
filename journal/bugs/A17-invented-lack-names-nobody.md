# A17: an archive that invented a lack could not be found

**How it showed.** A tester who attacked [W101](W101-read-errors-on-the-last-holder.md)'s fix found it, with one seized archive among five. It said that it lacked a position far ahead in a gateway's log.
Every `get` of that station warned, and S3 refused with 409. No alert stood, `write-off` on the laptop did nothing, and the warning named no archive. Only that archive's removal ends it.

**Cause.** A roll call pooled what the archives said that they lack.

**Fix.** The warning names the archives that say so. A position that several name is counted once.

**Test.** `what_its_last_holder_has_lost_is_not_said_never_to_have_existed` now wants the name, and failed without the fix.

**Still open.** Until it is removed, it can still do that, which breaks P14. A script in `testing/known` shows it. No fix is possible without reopening W101: nothing tells it from an honest last holder that cannot read its disk.

**Attacked.** With one invented range and with 1,024, every warning named the seized archive and no other, and its removal ended them.

**Cures that were weighed, and not built.** To count a lack only while other archives are not whole brings W101 back, since the emptied ones become whole from the holder's empty list.
To ask for the producer's signature would need a copy of it for each batch, apart from the segments that failed. No disk has that today, and an archive that declined a batch ([W105](W105-whole-without-what-was-declined.md)) has none to keep.
Archives could also note what others lacked when they became whole, and a reader could heed only a lack that two confirm. That takes a new message, and would put the attack off only until two of them have rebooted.

**Ended** by [announcements](../announcements.md). Archives no longer say what they lack. A reader waits only for a run that three archives have pledged.
