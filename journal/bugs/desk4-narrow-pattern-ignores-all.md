# desk4: a narrow pattern ignored every file

**Who found it.** A model that attacked the fixes.

**How it showed.** With `watch-ignore = "*, copy*"`, nothing was saved, and `sync` exited with 0.

**Cause.** The new splitting of lists, and the trimming of spaces, left a bare `*`.

**Fix.** A pattern is neither split nor trimmed if that would leave only stars.

**Test.** `tidying_neither_refuses_a_pattern_nor_makes_it_match_everything`, and the script in `testing/known/settled`.

**Attacked.** Another model found [late4](late4-comma-in-a-pattern.md).
