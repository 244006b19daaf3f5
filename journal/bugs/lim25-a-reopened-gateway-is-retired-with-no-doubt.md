# lim25: a reopened gateway is retired with no doubt

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** After `close --undo --offline`, the office can retire a gateway that has unsent data, with no doubt. It takes plain use.

**What it breaks.** B16.

**Cause.** The office has the gateway's signed word that it is closed. `--undo --offline` lets the card save before anybody has heard that the word is taken back, so the refusal of left14 does not apply.

**Fixes to try.** None has been built.

- Keep the card closed until a courier's file shows that the office has the newer word. That is safe, but the gateway saves nothing for a courier's round trip, and letters would have to carry alarms that have no fault.
- Let archives take a retired gateway's backlog. That saves the file only if the gateway gets a link before its card is wiped.

**Test.** `lim25` in `testing/known/bugs`, which is expected to fail.

**How far it reaches today.** After `close --undo --offline`, the office takes the gateway for closed until its next export arrives. Do not retire it meanwhile.
