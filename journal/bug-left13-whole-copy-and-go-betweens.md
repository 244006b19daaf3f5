# left13: a whole copy fetches nothing through a go-between

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [dark1](bug-dark1-whole-copy-that-holds-nothing.md).

**How it showed.** `sync` exited 3 with none of three objects held, though `get` on another laptop read them.

**Cause.** The follower takes bodies only from archives that it dials.

**Not fixed.** One try had `sync` fetch those bodies as a read does, and hand them to the store as a salvage does. It is in the history, as "Fetch a whole copy through go-betweens". `sync` still exited 3 with none held, so it was taken out. The bodies had come, since all three files then read with no link. By reading, a batch counts as held only once it is `keyed`, so the next try must store its capsules too.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
