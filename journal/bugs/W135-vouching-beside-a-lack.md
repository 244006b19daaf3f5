# W135: "You still have all that was replicated" stood beside a warning that something was missing

**How it showed.** A reviewer found it by reading. With one archive dark, and another that said that it had lost a file, a read printed both.

**Cause.** Each doubt chose its words alone.

**Fix.** Beside any doubt that may hide something replicated, the line about dark archives says "What is missing here may be there" instead (`Doubt::words`).

**Test.** `a_read_that_is_told_of_a_lack_does_not_say_that_it_has_all_that_was_replicated` saw both lines without the fix.

**Cost.** None.

**Attacked.** `get` and `ls` were worded rightly.
