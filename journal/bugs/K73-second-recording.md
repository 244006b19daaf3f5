# K73: the second recording was not played by the suite, and lacked five kinds of fault

**Who found it.** A model that read the project's own records of its tests.

**How it showed.** Its last run had broken P62, and no change was ever held to it. It had no liar, thief, rot, restored disk or wrong clock. Nothing showed that its checks could fail.

**Cause.** It was written for one check, and took four minutes.

**Fix.** It has all five, and a tenth archive joins while the followers run, which is what `record6` needed. `scripts/test.sh` plays 25 s of it, with shares. A `sync` that has not looked now exits 3, since [K12](K12-sync-exits-0-with-rows-unsent.md).

**What stays.** In the suite's run no gateway loses its card or has its clock moved, since open bugs would fail it now and then. The thief only reads and sends a file after its removal, and signs no roster record.

**Test.** `testing/recorded/features/test_run.py`. `test_judge.py` beside it fails if a check has no forgery, or misses one.

**Cost.** About 100 s and one core, beside the known issues, which take longer.
