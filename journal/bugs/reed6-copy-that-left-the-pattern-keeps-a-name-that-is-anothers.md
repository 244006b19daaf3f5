# reed6: a copy that has left the pattern keeps a name that is now another file's

**Who found it.** A model tester found it, on the unchanged programs of `2e17df333`.

**How it showed.** The class is WRONG. A log is rotated to `level.csv.1` and `level.csv.2`, and `get -r '*/*.csv'` runs each day. The manual's own example has a pattern of that kind. The first rotation renames the copy to `level.csv.1`. After the second, that copy still has the first day's rows, while `get` of that name gives the second day's. `get -r` exits 0, and does not name it. The second day's copy is set aside with a remark, and never gets its last rows. A copy that has followed a merge into `year.csv` goes out of date in silence too. It breaks P42 and Q168. It showed in three plays of three, and all three plays with `--control` were right. The script is `reed6_copy_that_left_the_pattern_keeps_a_name_that_is_anothers.py`.

**Cause.** `trace` (`crates/cli/src/commands/get/serve.rs:205`) finds that the copy's file has moved, and then drops that news, because the name is neither selected nor an aside. A copy under any other name outside the pattern is not traced at all (line 176).

**Fix.** `trace` passes on the move of every copy that it has traced. A copy outside the pattern is renamed again if another needs its name, and is otherwise named as outdated.

**What is left.** A copy that has followed its file to a name which does not look like a rotation, such as `old/day.txt`, is still not traced. The folder keeps no note of which copies `get -r` moved.

**Test.** Its script in `testing/known/settled`.

**Expected to fail.** [A script](../../testing/known/bugs/reed6_copy_that_followed_its_file_out_of_the_pattern_goes_stale.py) shows what is left.
