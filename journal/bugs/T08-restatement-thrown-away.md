# T08: on a slow radio, a restatement behind junk never arrived

**How it showed.** A thief told a gateway that the honest archives were out, and gave those 3.9 MB of junk. Each call ended after 120 s, and all that it had brought was thrown away.

**Cause.** An outsider's records are taken only with the record that sponsors them, which comes last. Until then they were held for the connection alone.

**Fix.** A restatement with a long past is sent first, and the peer pulls that past children first (`roster/arrivals.rs`, `membership/pulls.rs`). Each record is then proved by its hash, and is kept, on a
gateway's disk too. A gateway that is stopped lets a call go on for as long as bytes come, stays with an archive that is sending, and holds back long groups of its own. The search for sieges showed the need for the last two.

**Test.** `a_restatement_arrives_in_short_runs_from_archives_that_are_said_to_be_out` and `a_record_arrives_that_takes_the_radio_longer_than_a_call`. With `push-restatements` planted, the search finds a response that never arrives.

**Cost.** Three new messages, a byte in each `Hello`, and a round trip for each 128 KiB that is pulled. A gateway rewrites `restated-past` at each frame. One that is stopped gives a silent archive a minute.

**Attacked.** With the radio at 200 kB/s and cut every six seconds, the restatement arrived, for 5.0 MB received.
