# K42: repair stands still on overloaded hosts

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** Repair has stood still on overloaded hosts. It takes an ordinary fault.

**What it breaks.** P19 P98.

**What was tried.** Twenty archives were started at once on one core, ten of them emptied, and each ran for 0.3 s in every 1 to 4. All were whole after 154 s. The model tester `tally` tried 21 and 30 archives on one core, and repair always ended, within 142 s. Neither had the lists of thousands of producers.

**Likely cause.** With those, [crest1](crest1-mesh-collapses-and-stays-so.md) has this symptom, and so do [K43](K43-overloaded-archives.md) and [fleet1](fleet1-one-object-comes-late.md). All three are fixed. The runs that first showed it cannot be played again, so it has no test of its own, and is not known to be gone.
