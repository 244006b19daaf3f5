# H109: `import` said that an object would wait, when none did

**How it showed.** A tester of the operator's tools found it, on real processes. One signer of a courier's receipts was retired, and the objects travelled again in another batch. The next file had both proofs, and `import` exited with 3.

**Cause.** The refused proof was counted, though the good one covered the same objects.

**Fix.** It counts only positions that no proof of the file has covered.

**Test.** `receipts_of_a_retired_archive_are_no_problem_once_later_ones_cover_their_objects` failed without the fix.

**Cost.** None.

**Attacked.** A tester reran the first script, which did not show the bug.
