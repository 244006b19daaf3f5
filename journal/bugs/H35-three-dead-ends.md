# H35: `recover join` from an old roster exited with 0, and left the laptop out

**How it showed.** Three things had each been seen once. The first was reproduced: a laptop joined from a roster that was older than a
restatement, was told that it had joined, and was out.

**Cause.** The restatement leaves out an admission that had not seen it, and bars that key. The command took every failure after the
admission for a lack of network.

**Fix.** It fails, and says to run it again in another folder, from the later roster that this one has just fetched. The handbook now says
that a backlog which returns after every laptop was lost may need `recover keys`.

**Test.** `joining_from_a_roster_that_is_older_than_a_restatement_fails_and_says_how_to_go_on`. Without the fix the command exited with 0.

**Cost.** None.

**Attacked.** A gateway that was off while all its archives were replaced was cut off, and a courier's file from a laptop brought it back.

**Still open.** That takes help, and so breaks P6. A script in `testing/known` shows it. No other fix is possible: a gateway only dials, and every address that it knows is dead.

**A laptop is in the same place,** as a tester's fuzzer of couriers found. If it was shut while all its archives were replaced, it too only dials dead addresses.
It gives no wrong answer: `ls` exits 3 and says that no archive is in reach, `sync --timeout` fails with "0 of 3 archives live", and a plain `sync` waits.
Importing a file that another laptop has exported brings it back. A second script shows it.

**Later.** This is now in the threat model, as the safe default. See [lists.md](../lists.md). Its script is now an ordinary test, in `testing/known/settled/`.

**A second reader** tried to break this proof, and could not. Removed archives could pass the roster on, and do while they run. With all of them dead, only a name that outlives them helps, so give archives names in DNS. It is now a stated limit, and its script in `testing/known/bugs` has gone.

**How far it reaches today.** A machine that was off while all its archives were replaced needs a courier's file, since every address that it knows is dead.
