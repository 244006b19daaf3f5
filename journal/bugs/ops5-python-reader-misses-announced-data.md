# ops5: the Python reader exits 0 without announced data

**How it showed.** A model that tested the operator's tools found it. Given the folder of one archive that keeps a share, or one whose newest segment was gone, the reader left out stations or wrote old versions, and exited 0. `recover read` exited 3.

**Cause.** FORMAT.md said that a reader does not need `announced/`, and the reader was written from that page.

**Fix.** The page now says what an announcement proves missing, and the reader follows it. It still does not read `held/`, whose layout the page does not give. So it misses a lost batch that was never announced, at the end of a log.

**Test.** `tools/reader/tests/test_damage.py`, and the script in `testing/known/settled`.
