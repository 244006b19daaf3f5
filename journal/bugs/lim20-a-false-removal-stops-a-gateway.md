# lim20: a false removal stops a gateway

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A false or lost removal, or one under a thief's junk, stops a gateway until a restatement. It takes a thief or a liar.

**What it breaks.** P6 P91.

**A fix to try.** Have a restatement name the one that it replaces.

**What was tried.** No fix yet. [A script](../../testing/known/bugs/lim20_lost_removal_stops_a_gateway.py) shows a lost removal. A false one, and one under junk, were not played.

**How far it reaches today.** A false removal, or one of which every copy is lost, stops a gateway that was shown it, until you restate the roster without its author.
