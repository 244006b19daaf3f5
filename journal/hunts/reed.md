# The clients and connectors at 2e17df333

A model tester tried `put`, `get`, `get -r`, `ls`, `tail`, `events`, S3, the Python package, the Python reader, guests and the recipes.
There are eight finds, all of the class WRONG. None loses a file's stored bytes. reed1, reed2, reed6, reed7 and reed8 are silent.

| Id | What goes wrong |
|---|---|
| reed1 | `--until` leaves out a log after a new card, or one that is saved whole with `put`. |
| reed2 | `put --tar` cuts a name if an earlier PAX record ends with a line feed, so one file hides another. |
| reed3 | A pyarrow file system that is used again gives each name's first version, with a false warning. |
| reed4 | A listed log that is rotated, with no successor yet, gets `FileNotFoundError` or 404. |
| reed5 | One station's garbled line freezes every level in the recipe for Grafana. |
| reed6 | `get -r '*/*.csv'` leaves `level.csv.1` with another file's rows, and does not name it. |
| reed7 | Python's `rows` does not take a `datetime` with no zone for a local time. |
| reed8 | A presigned upload's metadata, tags and source of a copy are ignored if they are in its query. |

## What held

- **Under load.** Two runs of 100 seconds had seven archives, a gateway, two analysts and a guest, and 56 faults. Archives were killed or paused, links were cut, and the gateway and laptops were killed. There were 956 acknowledged writes, by `PutObject`, multipart uploads, `put -` and `put --tar`, beside a rotating log. All 9,208 reads of a file, and all 1,275 reads of the log, had what was confirmed before they began. They were by boto3, fsspec and `get -r`, of which some runs were killed. No confirmed file got a 404. In one run, `get -r --follow` and `tail --follow` went on throughout, and ended with each row once.
- **Guests.** In five random histories, of 156 steps, the guest read rightly after each sync of an analyst. The steps removed laptops and guests, replaced the gateway, wiped archives and the guest, used couriers and a librarian, and changed the invitation. Three histories ended early through a mistake in the script. An expired guest was refused by every command, by S3 and by Python. Retracted rows came back to a guest by no id, version, pin or follower. Only a retracted header did (`lim24`), and a later version that the admin was told of.
- **Kept folders.** In 425 runs of `get -r`, with five patterns and 127 random steps of a logger, no selected file was wrong or missing, and no row was dropped. That showed reed6.
- **Many files.** 9,000 files were right in `put --wait`, `events`, `du`, `tail` and `get -r`, even with 64 descriptors. A full destination had no wrong copy. A laptop's second `put` left all 9,000 out.
- **Real clients.** Uploads of 12 MiB by aws, rclone, curl and pyarrow came back exactly. So did 60 files from aws and rclone at once, with the gateway at 24 MB. DuckDB, through S3 and through fsspec, polars and pyarrow were right at seven steps of a log that grew and rotated. A laptop read each of its own 150 uploads at once.
- **Open files and names.** A file that was open in Python kept its bytes through seven kinds of rotation. Seventeen odd names and five odd keys were read rightly by `get -r` and the Python reader, or were named as failed.
- `--arrived-since` missed nothing after a wiped or a restored card. Python with `stale=True` found its link again.

## Leads

- A `PUT` with `x-amz-acl: public-read`, a grant, a legal hold or a KMS key gets 200, though Q240 says that ACLs are refused. A `PUT` with only one of `partNumber` and `uploadId` replaces the whole object.
- The MQTT recipe breaks on a payload that is plain text, is empty, spans lines or ends with a line feed. `rows` then exits 3 for good. This was tried with lines in the recipe's format, and not with a broker. A restart of the subscriber would also log a retained message again, under a new time.
- `get -o /dev/stdout >> FILE` replaces the file, so what it had is lost.
- `put --tar` ignores a PAX `mtime`, and dates a GNU entry from before 1970 in 2262. It skips the continued file of a later volume, with a warning and exit 0.
- The Python reader cannot write a name with a step of over 255 bytes. It says so, and exits 3.
- `rclone rcat` on a gateway fails with 403 after the file is saved, even with `--s3-no-head`.
- By the code, `events` says `missed` to a reader that keeps up, once a backlog has over 65,536 objects.
- These were not tried: guests with shares or with archives that only dial, passphrases, power cuts, and the SDKs of other languages.
