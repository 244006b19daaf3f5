# H62: after a removal, what came by courier was closed to later analysts

**How it showed.** A tester of the operator's commands found it. An admin followed the handbook's round, `sync` and then `export`. An analyst who was admitted later could not read what the gateway had saved, however often all synced.

**Cause.** A laptop keeps a generation out of a courier's file until three archives have its envelopes. It knew that only while it was connected to them, which `export` never is on a laptop that is not running.
So the gateway had no generation, and sealed to each analyst of the day.

**Fix.** A laptop notes in `data/files/spread-records` which records it has seen three archives have, with their envelopes, and hands those out from then on (`keys/report.rs`).

**Test.** `a_laptop_that_is_not_running_hands_out_a_generation_that_it_has_seen_the_archives_take`. Before, the gateway was left with no generation.

**Cost.** One small file. A gateway that hears of a removal before any archive has still seals to each analyst, as it must, and a later analyst reads that once an earlier one has had `run` going.

**Attacked.** A tester tried another admin's removal, a dark archive, a wiped laptop, and an admission between the `sync` and the `export`. The later analyst read the data each time.
