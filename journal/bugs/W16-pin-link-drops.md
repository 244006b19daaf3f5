# W16: `pin` exited 0 when the link dropped

**How it showed.** It said that no archive had a copy, and the file could not be read.

**Cause.** It judged what it had missed by the roll call from before the fetch. Nor was it told of a round that had failed.

**Fix.** A batch has no copy only if all but two archives are sending their have-lists at that moment, and none claims it. `pin` goes round again while blocks are coming, and fails if a round does.

**Test.** `a_pin_whose_link_drops_does_not_succeed` got exit 0 without the fix.

**Cost.** With `--keep own`, a batch that no archive has makes `pin` exit 3, where it warned.

**Attacked.** Every archive was killed in the middle of a running laptop's `pin`, and one came back empty. That `pin` and the next exited 3.
