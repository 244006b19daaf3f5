# W137: a laptop calls its own unsent file a conflict

**This bug is open.** A tester of the recorded check found it in the last half hour of the round, and no fix has been tried.

**Promise.** B14 and P20: no false alarm. The bytes are right. It is not new: 73729c09 and 313f794 show it too.

**How it shows.** An admin's laptop saves files and removes machines while its link comes and goes. Its own `get` of a file that it has yet to send says
"Another disk of its machine saved it too", and offers `settle`. It ended within seconds of the link's return, and no other laptop was seen to warn. Seed 15016 of `testing/recorded` found it.

**Cause.** When it shows, `ls` there says that some of the laptop's own replicated objects are *sealed* (1 and 88 in the two runs that asked), so the catalog has not read their capsule.
The rest is from reading the code. Once a life is replicated, `Trail::note_replicated` drops all lives before it, so the next life names only that one. Sealed, it leads nowhere, and every older version is unproved.
`open_unsent` leaves out the doubt about what is sealed. Why the laptop cannot yet open its own batch after a removal was not traced.

**How often.** The script showed it 2 times of 2 at a8008eeb, and 2 of 2 at 313f794. With no removals (`--control`) it showed 0 times of 2. An earlier form showed it in 5 runs of 7, and 1 of 2 at 73729c09.

**Test.** Its script in `testing/known`.
