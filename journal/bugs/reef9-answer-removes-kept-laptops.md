# reef9: answering for a theft removed the laptops that a restatement had kept

**Who found it.** A model that tested the newest fixes, on real processes.

**How it showed.** After `recover restate --without ben --keep cy`, the advised `remove ben --not-stolen` removed cy for good.

**Cause.** A removal's `--keep` admits the laptop again, so that it no longer owes its place to the thief. A restatement's only listed it.

**Fix.** The laptop that restates now admits them again, with its own key. The recovery key's admission would be a confirmation, and so could undo a removal that the restatement had not seen. To spare all that a restatement lists would spare a thief's second key.

**Cost.** One more record.

**Test.** `reef9` in `testing/known/settled`.
