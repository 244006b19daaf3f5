# One test of every feature together

Status: replaced in part by [one fleet and one judge](one-fleet-and-one-judge.md), for how it starts its machines

At `294150e` every earlier script of a wrong answer passed, and 29 new ones failed. Nearly all needed two features that had each been
tested alone. Mending those one by one would only have brought the next thirty, so [`testing/together`](../testing/together/README.md)
draws on all features at once, on real nodes, and compares every answer with one model.

## The options

Only the last was built. The others were argued, and not measured.

| | |
|---|---|
| More features in `testing/histories` | It plays hundreds of histories a second, but models the network, the roster and the archives, and has no `get -r`, S3 or Python. Most of the bugs lay there. |
| More features in `testing/promises` | Dozens of clients act at once on 458 machines, for three minutes. What was the latest is then seldom known, and a failure has no short story. |
| Eight real processes, and one step at a time | The order of writes is known, and the nodes' own work still races with the reads. A history takes about 10 s. |

Both of the others stay. One has power cuts and a whole fleet, and the other plays 100,000 histories with its own clock. This test has
neither. It shares its proxy and its sample rows with `testing/promises`.

## Three decisions

**The model does not know what has arrived.** A write is possible once it is made, and replicated only when `sync`, `put --wait` or
`import` has said so. A silent read must give a write that no replicated one follows. Waiting after every step would make the model
exact, and would hide every bug that needs something to be on its way.

**The oracle never reads a warning.** It works out from the model which causes there are. With no cause, any warning fails. Each cause
says whether it also excuses a refusal or an older version. So messages can be reworded, and they were while this was written. The price
is that while two causes stand, a warning of one passes for the other. Every round therefore ends by curing all that can be cured.

**Each seed switches on three to seven of 22 features,** and nine steps in ten fall on one station. With all on at once, a history of 42
steps would have one or two of each, and hardly ever the five in a row that a bug needs.

## What it finds at `294150e`

The first version was written from the documents, and from a page that summed up the scripts' bugs in a line for each family. So it was
not written blind, but no script had been opened. Of its 1,000 histories 754 failed. They were let go on after a wrong read, or
the common bugs would have hidden the rare. A bug counts as found if a story shows its steps and its symptom. The causes were not traced again.

| | | |
|---|--:|---|
| By itself | 16 | `--trust-before` on a replacement; S3's doubled prefix; the wiped courier gateway; `get -r` rolling back, keeping forgeries, and shortening a copy; going back to the first release; `watch_gone` after a reboot; the missing folder; gathering's dates; files' own dates; the file that never rests; `other_version` missing, and outlasting its cure; the slow `put --wait`; `--follow` locking others out |
| With the scripts in view, and their features chosen by hand | 9 | Rows cut from the middle (a removal by a laptop that is behind); the first 16 MiB (reading while it arrives); the allowance that blocks repair; the twice-wiped gateway (partitions); the false conflicts after a restore and after gathering; the warning that `write-off` does not end; `put` flattening names; a pinned glob |
| Not found | 4 | `--trust-through` cutting a file's start; the frontier that is skipped after a wait; the unseen fork; Python's waits with no link, which is speed |

By itself it also found that a thief's retraction outlived its removal.

## What it found that no script had

These were mended:

- The roster's spare copy was never written again after a full card, and its alert stood until a restart.
- A gateway's `other_version` outlasted the archives' upgrade.
- Files' own times, which were new, made every read after an upgrade warn of the first release's version.
- Python dropped some warnings that `get` gave, and gave some that `get` did not.
- An object that had rotted was "on the way" for ever.
- A gateway that was removed while it saved a long file again left that file unreadable, though all of it was replicated.
- After a loss in a log that had forked, every read warned for good, even of names that were saved long afterwards.
- An archive fetched the other side of a fork at one batch from each source in ten seconds. It took a batch that waited for the disk
  for one that it had declined.

[The state of the tests](state-of-the-tests.md) has those that are open, and how many of 2,000 histories fail on them.

## Wrong guesses

- **That the first version would find the shortened file.** Its long files were lines of hexadecimal, which the packer takes at under
  2 MB a second. So every read came before the first part had. Lines of noise found the bug at once.
- **That a restored disk saves again every file that has changed since the image.** If the bytes are back as the image had them, it need
  not. That made the model report an older version where there was none.
- **That a listing may speak of any name that might be absent.** That excuse was meant for suspect names, and hid the warning that
  `write-off` did not end. An excuse that is too wide fails nothing, so only a known bug shows it.
- **That the archive which lagged on a fork was stuck, or throttled.** Logging each request showed that it takes one batch from each
  source every ten seconds.

## Two of the last races

**Seed 950, where `pin` exited 3 after an archive was emptied, was the test's fault.** The first guess was that `pin` asked only the
empty archive. Playing it ten times with the old draw failed four, and each time `ls --objects` showed an object with no copy: a gateway over its
allowance had got it onto one archive, which was the one then wiped. So `pin` was right. The test now takes exit 3 only if the laptop
lists an object with no copy that the model knows was never replicated.

**Seed 306, an alert that outlasted its cure, did not fail again.** By reading: an archive that never heard of a fault takes the cured
gateway's visit for no news, and passes it on only after five minutes. That was one of [four ways](alerts.md#which-report-is-the-latest).
