# core5: a running laptop filled its book, and then dropped announcements in silence

**Who found it.** A model that tested the quorums, on real processes.

**How it showed.** After about 1,200 reads of a busy station, `get` now and then gave the version before the one that `put --wait` had confirmed.

**Cause.** A laptop lacks the batches that show which announcements a new one covers, so its page only grew. At 2 MiB the new one was refused, and the answer counted all the same.

**Fix.** A laptop forgets a tangled page of more than 32 announcements when no call is open. If a page fills beside open calls, it is forgotten, and they begin afresh once. If it fills again, the roll names that producer, and reads of that station are refused. Making the whole call uncertain would have let one stolen gateway stop every read.

**Cost.** A page is fetched again after every 32 additions.

**Test.** `a_laptop_that_keeps_reading_a_busy_station_does_not_pile_up_its_announcements` and `a_call_whose_page_fills_begins_afresh_once_and_then_says_that_it_lacks_something`.
