# W149: a laptop read its own older version, which it had yet to send

**How it showed.** A tester of the core found it. A laptop saved a name twice. No archive had room for the first version, so the second went past it. Other laptops read the second.
Its own `get` gave the first, and called the second a conflict with another disk.

**Cause.** What is in the outbox ranks above all that is published. The search for a version that is proved to be later passed over such rows, since they keep their dot in another place.
And if the second's batch was still sealed, a read of the first had no doubt at all.

**Fix.** That search takes an unsent row's dot too. A read from the outbox has the usual doubt about sealed batches that have gone past what it reads.

**Test.** `a_version_that_has_gone_past_an_unsent_one_is_the_latest_on_its_own_laptop_too` gave the first version without the fix. The tester's script finds all well.

**Cost.** If the link goes just after a later save has passed an unsent file, that file takes `--stale` until the link is back.

**Attacked.** The tester's script found all well. So did five versions, of which two were too large to send, with a restart and a cut link between them. The one older version that was given took `--stale`, and came with a warning.
`ls --versions` marks the version that was passed with "wrong clock", though the clock is right.
