# left13: a whole copy fetches nothing through a go-between

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [dark1](dark1-whole-copy-that-holds-nothing.md).

**How it showed.** `sync` exited 3 with none of three objects held, though `get` on another laptop read them.

**Cause.** The follower takes bodies only from archives that it dials.

**Fix.** `sync` fetches those bodies and their capsules as a read does, and hands them to the store as a salvage does (`follower/gathered.rs`). An earlier try left out the capsules, so no batch counted as held.

**Test.** Its script in `testing/known/settled`.
