# A real doubt exits 3

Status: current

## The problem

Three archives of seven confirmed a write, and went dark. `get` gave the old version, printed a warning, and exited 0. So did `get -r`, `ls` and
Python. S3 refused the same read, since its clients cannot show a warning. But a script shows none either, and a notebook shows one that nobody reads.

The rule lived in three places. The reader's `is_lack` decided exit 3. S3's `is_grave` was nearly its complement, with four exceptions. S3's listing had
two more rules of its own, and `pin` a third. Each had been mended alone.

## What we built

Each doubt has one weight, in `reader/whole/demand.rs`.

| Weight | Example | `get`, Python | S3 |
|---|---|---|---|
| Note | A gateway's backlog | Warns | Serves, with a header |
| Accepted | A write-off, a retraction | Warns | Refuses |
| Real | Too many archives dark, a conflict | Exits 3 | Refuses, unless `--s3-despite` |
| Lack | No archive in reach, a signed loss | Exits 3 | Refuses |

Real and lack differ only for S3. It has to find the file in order to refuse it well, since its error names the version and its `HEAD` must succeed.
So it asks the reader to stop only for a lack, and judges the rest by the same weights.

## The options

None of these was measured. They differ in what users see, and not in speed.

| Option | Why it lost |
|---|---|
| A flag such as `--strict` | The default would still be wrong. |
| Every warning exits 3 | A write-off could then never end a refusal, and one dark archive would stop all reads. |
| A backlog is a real doubt, as S3 had it | In a storm every gateway has one, so every listing would fail just when it is wanted. And a gateway that sends in order has the same backlog, which nothing shows. The refusal only punished sending the newest first. |
| `ls` fails for any doubtful file in it | One conflict would stop Python's `glob` of a whole station. It fails only where S3's listing does: if no line could be true. |
| S3 serves what an admin has accepted | A client would take a file with rows cut out for the whole of it, with no sign at all. |

## What we got wrong first

`get -r` judged only the files that it fetched. A copy that was current by size and time was never opened, so a conflict that arose later passed with
exit 0. The listing now marks such a file, and it is opened like any other.

We made "this founder knows of no archive" a real doubt, since S3 refuses for it. Then a newcomer's first `ls`, just after `init` and `put`, exited 3.
So it is the one doubt that only warns though no admin has accepted it. A name that is not found still exits 3 there.
