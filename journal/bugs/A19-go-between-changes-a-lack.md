# A19: a go-between could add a lack to a signed answer, or take one out

**How it showed.** A tester found it with a seized archive, on real processes. That passed a laptop's roll call on to an archive that only dials, and added a lack to its answer. In 5 reads of 35, `get` warned and blamed the honest archive.
It could as well have taken a true lack out, and a read would then have given an older version in silence.

**Cause.** The signature covered the runs and two flags. The fields that tell of lacks came later, and were left out of it.

**Fix.** It covers those too, if there are any (`digest_of`, in `sync/query/mod.rs`). That function names every field of the reply, so a new one cannot be forgotten.

**Test.** `a_go_between_can_neither_add_a_lack_to_an_answer_nor_take_one_out` found a changed answer believed without the fix.

**Cost.** The usual answer is signed as before. One that tells of a lack is refused unless the laptop, the go-between and the archive all have this build, and that archive then counts as dark.

**Attacked.** The tester's script found all well. Neither 313f794 nor bdbcb7d sends these fields, so their answers are signed as before.
