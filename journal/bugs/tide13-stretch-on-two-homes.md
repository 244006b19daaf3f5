# tide13: writes on two home servers were never announced

**Who found it.** A model that tested removals and shares, on real processes.

**How it showed.** In storms with a third of the archives dark, one or two gateways in thirty failed every `sync`, though all their writes were replicated.

**Cause.** An archive wished to announce only the last stretch of a run that two others shared. An earlier stretch was left to its other holders, and two archives that only dial have no connection to each other.

**Fix.** `wishes_for` also walks back over every stretch that the book lacks.

**Cost.** One announcement for each such stretch.

**Test.** Its script in `testing/known/settled`.
