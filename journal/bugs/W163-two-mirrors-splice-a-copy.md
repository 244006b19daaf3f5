# W163: two overlapping runs of `get -r` spliced two versions into one copy

**How it showed.** A tester of the clients suspected it from the code, and it was then shown on real processes. One run had asked for the rest of a file, and was paused. The logger replaced the file, and a second run wrote the new version,
which was as long as the old copy. The first run added the old version's rows to that, exited 0, and stamped the result as a true version.

**Cause.** Before it added to a copy, a run checked only its length.

**Fix.** It checks that the copy still has the stamp with which it asked, under a lock on Unix. Otherwise that file fails with "something else is writing to it", as it did for another length. It [does not wait](H120-lock-on-a-copy-holds-up-a-mirror.md) for that lock.

**Test.** `rows_are_not_added_to_another_version_that_another_run_has_put_in_the_copys_place` fails without the fix.

**Cost.** A lock and one more look at each file that has grown.

**Attacked.** A tester ran three loops of `get -r` on one mirror for a minute, while twenty logs grew and were replaced. No copy was spliced in about 2,000 runs, and 228 exited 1, nearly all for that reason. Four times a file failed as if its name differed from another's only in case ([H128](H128-overlapping-mirrors-blame-case.md)). But the lock is waited for without limit, which is [H120](H120-lock-on-a-copy-holds-up-a-mirror.md).
