# K22: an object that only one archive had was left out in silence

**Who found it.** It was a stated limit. A model reproduced it on real processes.

**How it showed.** A file had reached one archive, which the laptop could reach. `ls` left it out, and `get` gave the version before, with no warning.

**Cause.** A read took only runs that were announced, or that two archives claimed, so that one liar could invent none.

**Fix.** A read also asks for what one archive has claimed beyond those. The claim counts only if the archive hands over the producer's signed batch, in the time that an honest one would take.
It goes by the have-lists that the laptop has. To ask every archive at every read would have made each wait for the slowest.

**Cost.** One more round trip, only while some archive has more than any other.

**Test.** `a_pin_only_warns_of_an_object_whose_one_copy_is_gone` uses a default laptop again. It had been changed to one that keeps the catalog.

**A laptop that had just started still missed it.** With the one holder half a second further away than the others, five reads of five gave the older version in silence.
So a node's first roll call now also waits for each archive's have-list, for 0.6 s more than twice as long as the call took. An archive that is later than that is dark to this read.
The price is paid by a command with no running node, while some archive's dial hangs: it takes that much longer. A read by id, and one with `--stale`, do not wait.
We found no way to tell a far archive from a dead one sooner, since the others cannot reach either.
