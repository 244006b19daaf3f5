# The tester `willow`: the shortcuts of `rows`, free room, parity, S3 uploads and `put --tar`

## Finds

- willow1 is new. A Parquet folder keeps retracted rows, and takes no new ones, once a station's times have gained a zone.
- willow2 is what is left of user41. A dated copy of a truncated log takes the names from its rows.
- willow3 is new. An offline run leaves a Parquet folder as it was, with exit 0.

One more was found in the builds before `35fa2c624`: retracting one gauge's upload took 90 of 100 rows from another's, with exit 0. The newest build passes that script, since that commit has it exit 3, so it has no id. `2e17df333` gave all 100 rows.

## What held

- The scripts of these ids played right with `--variants`, in 55 plays: lens1 to lens5, lens8 to lens14, lens16 to lens18, user41, user42, user48 to user50, user52, user53, user67, user68, helm1, probe1, probe8, ford11, lock7, helm9, helm10, card46, card49, card52, reed2, reed8, left10, lim9, K3 and K25. What is left of K3 and K25 failed as expected.
- 28 random histories of nine steps had appends, rotations, truncations, copies, gzip, new headers, late rows, uploads, retractions and their undoing. Whenever the plain table had exit 0, `--last 3` and `--since` equalled it, and so did a kept Parquet folder, which was compared only while every row had its names. Two followers ran through each history. In six histories, each with a truncation, a follower differed from the final table, and those look like willow2 or the first lead below. In a seventh it had printed rows that the first step then retracted, which the checker did not allow for. They were not traced one by one.
- boto3, pyarrow and rclone uploaded 0 bytes, 100 bytes and 6 MiB, and polars wrote a file. Ten presigned uploads, with both kinds of signature, got the same statuses as from `2e17df333`.
- 39 rclone copies of a rotated log that was growing all succeeded, with and without `--checksum`. The MD5 that was worked out late was right.
- Six forms of GNU tar stream gave the same results as with `2e17df333`. Both refuse a stream with a volume label.
- Ten retracted uploads that are hard to read, such as a cut gzip, noise and a line of 20 MiB, did no harm to their stations' tables or folders.
- An offline card of 90 MiB was filled by 60 uploads, between stops and kills. All of them and the log arrived whole. It took 2.9 MiB less than with `2e17df333`, which is the logger's part.

## Changed tests

- crates/table/tests/tables.rs: the test of ambiguous dates now demands the other rows and the words, and is as strict. The test of held-up rows demands the same rows later, so it no longer demands them before the gap fills. That is the declared cost table1.
- The script of lock7 is stricter, since it demands both logs whole.
- The script of K25 lost its rclone case to a stricter settled script.
- The scripts of gauge1, gauge3, gauge6 and parity1 only pass `keeps_parity=True`, and are as strict.
- The script of well5 waits with `settle_beside_a_loss`, and its verdict is unchanged. testing/recorded/test_rows.py changes only a path.
- The changes to crates/cli/tests and to the other scripts that delete parity were not read.

## Leads

- A follower with `--columns` seems never to print rows that came while the log that gives their header was retracted, even after that is undone. This was seen in one random history.
- A year's file of readings on the first of each month, with the day first, is now left out with exit 3, though the year before shows the order. `2e17df333` read it rightly. A test demands this, so it is a cost, and `--dates` ends it.
- A retracted upload that cannot be fetched now draws a warning for any pattern of its station whose files could be its copies. By the code, one that is lost for good holds up that station's folder until it is settled.
- A full card answers an S3 upload with `InternalError`, as it did before.
- The time that a gateway takes to stop, with gigabytes that lack parity on a slow card, was not measured. No archive was killed or paused under load.
