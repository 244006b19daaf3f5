# A log for each priority

Status: replaced in part by [the held-back log's chain](held-back-chain.md), for that log's keys, and by [what a card signs](what-a-card-signs.md), for a dead card's backlog

## The problem

A station with a camera came back after three days, at 256 kbit/s, with 18 photographs and 18 rows. Each photograph had forced the held rows out, so the rows lay
between the photographs in one log. Small objects could overtake bulky ones only by splitting that log, at most four times, so the file of rows was whole
only when the two minutes' drain ended. With a budget it was worse: photographs spent it, and a flood's row waited for the next month.

## The options

| | Why not |
|---|---|
| One log, with more splits | Each photograph that waits is a hole, and each hole is a run in every archive's have-list. A month of them is 4,000, and a producer may have 2,048. |
| One log with a small stand-in for each bulky object | Order comes free. But an object has two ids, "replicated" needs both, and what is held back still costs radio. |
| One outbox that feeds several logs | An outbox frees only its front, so one object that is held back would keep all after it on the card. |
| An outbox and a chain of keys for each priority, as [first planned](batch-head.md) | A capsule is 2.4 kB, so each boot and each storm pays for a second. Worse, a life names what came before it only at its start, so two lives that run side by side prove no order. A name that is small and bulky in turn, such as a camera's `latest.jpg`, would be a conflict. |
| **An outbox for each priority, and one chain** | Chosen. |

None but the last was built. With it the rows above read whole after 3 s, and the row under a budget arrives.

## What the logs share

- **The chain,** but for [the held-back log](held-back-chain.md). Its links count all saves, so lives prove order across logs with no new rule. The price is that a batch needs consecutive links, so readings with a photograph between
  them are in two batches, as they were before. And a gateway keeps a life's seal for as long as any object of that life is held back.
- **The era.** A visit says how far each log is signed, and a frontier is news if it is beyond its own log's end.
- **Ordinals.** The reader ranked one era's objects by position, in twenty places. We first meant to leave the ranks wrong and let lives correct them, as they do after a restored card. That corrects only
  the latest version, and not `ls --versions`, nor which file displaced which. So a batch states its ordinal, and the catalog ranks by that. A disk with one log has ordinals that equal its positions, and signs the same bytes as before.
- **The folder.** Files are named for positions, which differ, so a large object can be staged before its size is known.

A log's priority is in bits 56 and 57 of its positions. We had ruled that out because positions appear in JSON, but no documented output has one. It lets an archive tell a run's log without reading a batch.

## What we had not foreseen

- **A dead card's backlog went unmentioned.** Photographs that had been overtaken used to leave a hole, so reads warned once the card was wiped. Five tests failed, since another log leaves none. Ordinals counted what was missing, until [batches came to say it](what-a-card-signs.md).
- **A loss needs its exact link.** In one log, positions say what came after a lost object. Across logs "that link or a later one" says nothing, and every reading saved before the loss was found would have been doubted.
- **A disk took its own photographs for another disk's.** The trail drops a life once a later one is replicated, which a lagging log outlasts. The outbox is now asked.
- **`--trust-through` followed one chain of hashes,** and an archive's stamps vouch for one chain. Both now go log by log. A thief can choose a batch's ordinal, so a twin with another counts as a replay.
- **An archive showed an old card only the greatest frontier of all its logs.** The others waited for a second visit, and until then what it saved was a conflict. A tester found that. Each log's is now shown.
- **We had `put --wait` of a reading pass the photographs too,** and took that out again. It promises that all before it is replicated, and a script may delete files on that word.

## The reserve

A fixed share fails a station whose readings need more than that. The reserve follows what they have needed, and is at least a fifth. Bulky bytes stop at the step that
uses up their room, even inside an object. To begin only objects that fit would waste nothing, but one that is larger than a month's room would stop its log for ever, and retries could still eat the reserve.

## What strict priority broke

**A log's start could not be read while its bulky middle waited.** Marks prove nothing across a gap. Our first thought was to join parts that one disk saved under one key, but [the model had found wrong bytes that way](histories.md).
Holding later rows behind the middle would make a flood's reading wait for the next month. So a part that may overtake another states an *anchor*: the offset and mark at which the slow stretch begins. That is about 14 bytes a part, only while one waits, and none if the slow part is the file's start.

**A moved photograph was listed before its bytes.** The empty part that renames it was small, and so went first. It now goes in the log of the file's last bytes, while those wait.

**Readings could starve bulky files for ever.** A fixed share would delay every storm's readings, and a timer would do so on slow links. So a log lets as many bytes pass as were waiting when it was first passed over, and 256 KiB more. Only then does it get one byte in eight.
In the test, a bulky object goes after a backlog of 100 readings that never gets shorter, within seven times its size.
