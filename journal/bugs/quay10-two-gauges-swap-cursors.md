# quay10: two gauges' dry days were never saved

**Who found it.** A model that tested the newest fixes.

**How it showed.** Two tables with no dates were written whole and deleted each day. Only the first day was saved.

**Cause.** Each new file took the other's old cursor. That a name had been taken counted as a sign of a move, even if its file had been seen to be gone.

**Fix.** It counts only for a file that was there until this look.

**Test.** Its script in `testing/known/settled`.
