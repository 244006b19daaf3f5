# H108: `recover read` called a healthy running archive damaged

**How it showed.** A tester of the operator's tools found it, on real processes. While uploads arrived, 9 rescues of 24 exited with 3, though they wrote every file.

**Cause.** The note of what the archive has held ([W29](W29-shortened-segment.md)) was read after the data was listed, so what landed between them counted as lost.

**Fix.** The note is read first.

**Test.** `a_rescue_does_not_take_what_a_running_archive_stores_meanwhile_for_damage` failed without the fix.

**Cost.** None.

**Attacked.** A tester reran the first script, which did not show the bug.
