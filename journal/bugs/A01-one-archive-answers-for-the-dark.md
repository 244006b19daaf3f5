# A01: one archive answered for those that were dark

**How it showed.** A hostile archive said that it could reach three dark ones, and answered "nothing new" for each. `get` gave an old
version, or "not found", in silence.

**Cause.** The reply to a `Runs` that was passed on was not signed.

**Fix.** `query/mod.rs` puts a fresh nonce in each such query, and takes the reply only if the asked archive has signed that, the runs, its
footing and a roster that we know. An archive that brings anything else is the last choice for the next attempt.

**Test.** `a_hostile_archive_cannot_answer_for_those_that_are_dark` got "was not found" and exit 1 from the earlier program.

**Cost.** A signature for each question that is passed on. On the wire, `Runs` and its reply gain trailing fields. Until both archives are
upgraded, one that is asked through another counts as dark.

**Attacked.** By reading only: a replay, a reply about other producers, and a signed heartbeat passed off as a reply are all refused.

**Attacked again.** On real processes, the liar fetched a live archive's true reply and passed it off as each dark one's. The reads warned, and the
missing file gave exit 3.
