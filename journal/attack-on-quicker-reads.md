# An attack on the quicker reads

Status: current

A tester who had written none of it tried [the shortcuts of reads](reads-wait-for-less.md), [the whole fleet's listing](the-whole-fleet.md), [`get -r` in groups](many-files.md), and the rule that a guest gets no retracted data.
The tester was a language model, so this is no outside audit. It read the changes, and then played each history on real processes of a debug build.

## What is promised

- A read that exits with 0 and no warning has every write that was announced before it began (P31), and nearly half of the archives may be dark (P34).
- A read gives exactly what was saved (P30). A loss never gives an older version in silence (P40).
- What is retracted or suspect is read by id only with a warning (P44, P82). Nothing is read under a contested name (P90), and a replaced gateway's versions stay readable (P96).
- A guest gets exit 1 for another station, for retracted data, and after its invitation has ended.

## What broke

The first two came from one filter, which kept only "no archive was heard" among the doubts about an id or a version. It is older than the shortcuts. `walker2` shows both.

| Fault | Mend |
|---|---|
| With only those archives in reach that had missed a retraction, a read by id or `--version` gave pinned data in silence, to a guest too. A read by name exited with 3. | It warns that too few archives answer. It is not refused, since it is not with no archive either. |
| A guest whose invitation had ended read what it had pinned by id or `--version`, in silence. So did one that had lost the station, by id. | Every file that is opened is held to the invitation, as a name is. `--stale` still gives it, with a warning. |
| Beyond 128 reads, a turn that gave nothing was taken for the end of the file, and `get` counts no bytes. A task that is ended as the node stops could do that. This was only reasoned. | That is now an error. It has no test, since no run could provoke it. |
| A read by id from a bucket that was down failed at the first break in its connection, as a test of the cold store showed. By the code, the new steps each give up at two seconds, just as the archive is about to say that it waits for its bucket. So the break came before any such word. | If the last connection ends, a read now waits ten seconds for batches that it needs, even before that word. Six runs of six then passed. We first blamed `Find`, and gave it longer, but five runs of seven still failed. |

Two things are now said in the manual. A guest's `rows` takes its column names from a header that is retracted, as an analyst's does, or the other rows would have none.
`ls --shallow` of the stations exits with 0 beside a loss that is not written off.

## What held

| History | Seen |
|---|---|
| A third of the archives dark, of six that keep everything and of nine with shares | A new laptop read the latest version, and was warned of a retraction by id. |
| Only that third in reach, and then one more | Reads by name and both shallow listings exited with 3. An id that they lacked was never "not found". |
| A guest, by name, id, version, S3, `rows`, `tail`, `--follow` and `get -r` | It got nothing of another station, and no retracted row, though a row was split between two parts and the log was then renamed. |
| A stolen gateway, then replaced twice, once under another name | Its ids warned, even on a running laptop that had just read them. Its names exited with 3. The later gateways read under the station's name. |
| A contested name, before and after `keep` | Nothing read under it. The guest got neither contestant, and then only the one that was kept. |
| A write that every archive had lost | The name exited with 3, and warned after `write-off`. |
| Three gateways writing for a minute, while one archive after another was killed or paused | None of 5,750 reads by name and id was old, refused or warned. The readers were a laptop, one that keeps the catalog, and a guest. |
| 150 reads of 6 MB, whose archives were all killed, or whose node was stopped or killed | All 450 failed, each after a true start of the file. |
| `get -r` killed at five points, and at a sync, a mark, a stamp, a link and a rename; and with a failed sync or a full disk | No copy was torn. The next run made the folder exact, and removed the one temporary file that a kill had left. |
| `ls --shallow` beside stations that are idle, retracted, suspect or only diagnosed | It named the same stations as `ls`. |

## The model's lazy reads

`blindmesh-histories --lazy --from 71400 --seeds 400` failed for nine seeds, and later for a tenth. No file was wrong, and none was shown on real processes.

| Seeds | A lazy read, beside the whole catalog's | Cause and mend |
|---|---|---|
| 71413, 71464, 71475, 71695, 71702 | Its listing lacked the warning of one name's folded files, or gave another id. | The catalog noted a fold only from the first part of a span to arrive. After a restore, one span can have a part that says "overwritten" and a later one that says "unknown", and an excerpt reads backwards. So a laptop's own catalog could miss it too, if the later part came first. It now notes the earliest such part, in any order. The fault came with `fac514aad`, before the shortcuts. |
| 71482 | It gave a gap as bytes 0 to 28, and not 21 to 28. | It stopped at a renaming's empty part within the gap. It now reads on. |

Those six seeds are pinned.

## Four seeds that passed by themselves

Four of the nine seeds (`skim1`) already passed on a later build without these mends, and still do. [Their stories had changed](what-a-read-may-skip.md#seeds-that-passed-for-no-known-reason), and the last was a bug of its own.

| Seeds | A lazy read, beside the whole catalog's |
|---|---|
| 71535, 71721, 71755 | Its listing lacked the warning of folded files, or gave another id. That looks like the mended fault. In 71535 it went by a manifest. |
| 71444 | A read by name had no warning of a conflict. That looks like `K23`. |

## The recorded check

Two new seeds were played once each, with a test build, whose gateways exceed P111 as such builds do. Neither passed, and each had one other kind of breach.

| Seed | Breach | Cause |
|---|---|---|
| 71408, before the mends | One read of 1,254, through S3, could not connect. | The laptop's `run` waited 6 s for a `retract` that had taken its folder at the restart. The judge allows 5 s from the launch. |
| 71415, with ten archives that keep five copies, after all mends but the cold bucket's | Two files of a kept folder were "never saved under this name", in three runs of `get -r`. | They are the copies that it moved into `.suspect/`, as the manual says. The recorder passes over hidden files, and not hidden folders. |

The recorder and its judge were left as they are, since a change to either needs a check by another.

## What was not tried

A lying archive's answer to `Find` was only read: the batch, the capsules and the bytes are each checked. Nor were tried a guest behind an archive that only dials, a power cut under `get -r`, a librarian's manifests beside these faults, Python, or more than a few stations.
