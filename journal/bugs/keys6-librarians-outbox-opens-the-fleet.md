# keys6: a librarian's outbox opened every station, past the erasure

**How it showed.** A model that tested membership, keys and orders found it. A round was cut short, and the laptop was stolen. With an honest archive's disk it then opened all twelve files of three stations.

**Cause.** Unsent sheets lay in the outbox beside their capsule, which the laptop's own keys open. Sheets hold the keys of objects, and of older sheets, and no rewrap changes those.

**Fix.** Each round first publishes an empty latch, ends that capsule, and waits until the outbox is empty. It then locks every sheet a second time, with keys that come from the latch's. Only archives have the latch's seal, so the sheets close when they erase it.

| Other option | Why not |
|---|---|
| Keep sheets in memory, or drop them at a start. | Positions would be missing from a log that also has the user's files, which every reader takes for a loss. |
| A capsule for each round. | One unsent root still leads to its station's whole history. |
| Store the capsule without its seal, once archives have that. | After a restart the outbox could neither be exported nor be sent to a new archive, and the user's files wait behind it. |
| Begin no round while an archive is down. | A lid can close at any moment. |

**Cost.** A round saves one more object and one more capsule. Finding a directory takes the latch's batch and capsule too, which is up to two more round trips. Neither was timed. A laptop that is not upgraded does without the index.

**Test.** `a_librarian_that_is_stolen_with_sheets_in_its_outbox_opens_nothing_after_the_erasure`. The attacker of the guests' test now tries these locks too.
