# Two alarms in place of the listing's guesses

Status: current

## The problem

A listing tried to have each row once. To that end it searched a station for a file's *heirs* under any name, fetched their first rows, and hid the file if one began with it.
Another search followed retracted rows from file to file. Each had its own idea of a header, a date and a row. Their mistakes were silent: a day hidden behind another gauge's equal day,
a retracted row served from a copy, a warning that named a file which was not listed. And a gateway's guess that a file was overwritten warned only on the command line, so S3 clients lost those files in silence.

## What we do

A listing hides a file on its bytes only behind the one that took its very name, when the gateway could not know of it. All else is listed, and two alarms say what a pattern would get wrong.

**The fold.** S3 lists `latest~earlier.jpg` beside a name with folded files, and refuses its `GET`. Refusing the listing would have stopped every other read, and refusing `latest.jpg` would have broken a camera's page.
It needs no state, since the key follows from the catalog. A stored *sure* warrant does not say which rule gave it. We count it only where the file's size is a multiple of 512, which every database's is. Counting none would have made every database warn after an upgrade.

**Shared rows.** `blindmesh_rows::shared` is the only test of rows. It is asked when a file is read, a block of 4 MiB at a time, and its verdicts go in the file of verdicts that listings already had.
No new state, message or timer was needed, and nothing new crosses the radio: no label and no part changed.

| A file that is read | Is compared with | Equal dated rows | Equal undated rows |
|---|---|---|---|
| Under a made-up name | What took its name, and up to 64 files begun within a minute of that | Warning, and S3 refuses | Warning, for the taker, or for the very file with its time kept |
| Of a card that was replaced | The first 16 kB of later cards' files whose times or names fit | The same | The same as dated, if one is the very file with its time kept |
| Any | Its station's retracted rows | The same, and `get` refuses a file that took their place | Warning |

## Where we kept more than we had meant to

- **The second row of that table.** The plan compared only made-up names. But a log that is moved while a card is replaced keeps its own name, and was listed once before. It would have been doubled in silence.
  So the search by time and name stays. We cut it to a third, and the loggers' model then found rows doubled in silence after a folder was put back, so more came back. It runs at a read, and can no longer hide anything.
- **Databases across cards.** We had meant to list both. But "the later has every row" is exact, and is the test that the gateway makes itself, so the older is still left out.
- **Equal undated bytes across cards.** Hiding whatever begins the next file would have lost one of two dry days, of which reads warned before. The later file must be longer, or have the same time, or the readings must vary. We deleted that last test, and a gateway that had lost its cursors then had its undated logs listed twice.
- **A corrected upload.** Comparing every file with retracted rows made S3 refuse the correction that an admin puts after a retraction, since most of its rows are the same. A `put` under the same name warns only if it has them all.
- **Unended lines.** "Every file with two parts has grown" was wrong. A table that is written whole with no final newline is saved in two goes, and all of those would have been refused. A log needs two saves before its last.

## A dot in a name

`PM2.5*.csv` missed `PM2~KEY.5.csv`. Moving the key to `PM2.5~KEY.csv` would have made the pattern that the manual gave, `PM2*.5.csv`, miss it instead, in silence. `PM2.5~KEY.5.csv` matches both.

## Two faults of S3 that stay

**A listing, a rotation, and a `GET` on another connection.** Take a client that lists `level.csv` before a rotation and reads it after, and one that never listed and reads it after. Their `GET`s are the same bytes on a new connection.
The second must get the new file, or no rotated log could be read by name. So the first gets it too, unless the server goes by other connections' earlier requests.
It could: it already keeps each name's last listing, in `LastListed`, and might refuse a `GET` if that gave another file. Reads would then fail needlessly between a rotation and the next listing.
The miss would still be silent if a second client listed in between, or after a restart. So no answer is right for both clients, and this is a choice between a silent miss and some needless refusals.
We first kept the miss, so that no client's answer is refused for another's request. [It is now refused](bugs/left4-rotation-between-two-connections.md).
The listing could carry the state instead, by giving lasting keys only, but then no logger's own name would be listed. A further key that fails after a rotation does not help either, since a client may read it first.
A client that sends the listed ETag in `If-Match` gets 412.

**`level.csv` and `gauge/level.csv` on the gateway `gauge`.** Both spellings are documented as one name, and writing a name again as a new version. Take one program that updates its file under each spelling in turn, and another that uploads two files so called.
Their requests are the same. The first needs one file, with the second body, and would count rows twice if both were listed. The second needs two files. No answer serves both, and a refusal fails the first.
Nothing is lost, since the first body stays as a version. Keys that all begin with the station never meet, so the manual's example now uses those.
