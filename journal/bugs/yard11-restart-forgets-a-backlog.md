# yard11: restarted archives let a gateway retire with held-back files

**Who found it.** A model that tested the operator's tools, on real processes.

**How it showed.** `remove --not-stolen` was refused before the archives restarted, and went through afterwards.

**Cause.** Figures were saved only when an alarm changed. And a restart took the ages from both kinds of visit, so an earlier silent visit then hid a later report.

**Fix.** The visited archive saves when a backlog comes or goes, and every node when what is held back changes. A start drops a silent visit that was the earlier one.

**Cost.** An archive writes that small file once more for each visit with a backlog. A kill of all archives within two seconds still forgets the report.

**Test.** `yard11` in `testing/known/settled`, which demands a refusal.
