# hub1: a follower repeated rows that a courier brought too

**How it showed.** A model that tested the core under load found it. The newest row had gone by radio, and was on the stick too.

**Cause.** A run that had one new object was news as a whole.

**Fix.** Objects that the bookmark has passed at the same positions are left out.

**Test.** The tester's script.
