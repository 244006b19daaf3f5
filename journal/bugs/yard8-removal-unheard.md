# yard8: `removal_unheard` ignored couriers and restarts

**Who found it.** A model that tested the operator's tools, on real processes.

**How it showed.** The alert stood after its own cure, a courier. And it was never raised for a gateway that had been away since the archives restarted.

**Cause.** It went by sightings, which come only from connections and live only in memory. No sighting meant no alert.

**Fix.** A gateway that has not been seen for 25 hours is named unless it has shown that it knows of every removal. That is kept on the disk, and the roster of a signed letter counts. The laptop passes it on in `CarriedHeads`.
A letter is not made a sighting, since it has no date, and an old one would make a dead station look alive. An earlier archive also hangs up on a laptop that sends `Sightings`, while it skips a message that it does not know.

**Cost.** One optional message, and a small file that is written at most once a minute after a removal, and for each letter that is news. A gateway that has been silent since before the upgrade is named even if it had heard.

**Test.** `yard8` in `testing/known/settled`, with and without `--restart`.
