# W138: a `put` whose output was closed stopped part way, without a word

**How it showed.** A tester who attacked the fix of [W133](W133-killed-put-overtakes-the-next.md) ran `put --tar - | head -1` on 2,000 files. It saved 439, and printed no error. It exited 1, which a shell's pipeline hides. `313f794` did the same. Each line that it printed was true.

**Cause.** Every command ended in silence when its output was closed, as suits those that only read.

**Fix.** `put` then says that not all may be saved.

**Test.** `a_put_whose_output_is_closed_says_that_not_all_may_be_saved` failed without the fix.

**Cost.** None.

**Attacked.** All of 24 combinations of flags and closed outputs exited 1 with an error.
