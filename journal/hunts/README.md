# The hunts

Each tester was a new model, which had the code, the promises and the known bugs, and ran the real programs. None of this is an outside audit. [The ledger](../bugs/ledger.tsv) has what became of each find.

| Tester | What it tried | Finds | Of those, made by a fix |
|---|---|--:|--:|
| [ford](ford.md) | The core of `2e17df333`, with a record of clients under faults | 5 | |
| [reed](reed.md) | Its clients and connectors | 8 | |
| [sluice](sluice.md) | Its operator's tools | 9 | |
| [sedge](sedge.md) | The fixes of the parser of `rows` | 12 | 12 |
| [rush](rush.md) | Those of the watcher | 6 | 6 |
| [alder](alder.md) | Those of keys, upgrades and the dashboard | 3 | 2 |
| [osier](osier.md) | Those of confirming, losses and overload | 4 | 3 |
| [willow](willow.md) | Those of the shortcuts of `rows`, free room and uploads | 3 | 2 |
| [teal](teal.md) | Those of overwritten tables, and the mends of sedge's finds | 10 | 9 |
| [vole](vole.md) | The mends of rush's and alder's finds | 4 | 3 |
| [coot](coot.md) | The mends of osier's, willow's and teal's finds | 3 | 3 |

## What the hunts on fixes show

Every fix had passed its own script and the existing tests before a tester saw it, and the first six of those testers still found 34 things that `2e17df333` had done rightly.

Most came from two places that guess at a logger's meaning: the choice of a table's time, and whether an overwritten file is a log. Each new rule there mended the reported file and misread a neighbour. The mends of sedge's twelve finds made two more, and two mends of rush's lost readings, and were undone. The 345 real files that we have showed none of these, since nearly all are of a few makes.

The core's came from mixing releases. Optional fields kept the protocol's version, but an old gateway cannot check a signature over a field that it does not know.

## Tests that were replaced

A tester who had not written the change read the changed tests of its part, and its page gives the verdict. Three are not as they were:

- `spec9` also accepts that `sync` exits 3 after a lost commit, which is now the right answer.
- One case of `a_key_that_leaks_after_its_will…` expected the will that arrived first to win, which was the bug `probe4`.
- `a_window_that_is_seen_half_written_…` was turned round to accept what became `teal10`.

The Python reader's two tests of a loss now delete the file's parity too. No tester read all the tests that now delete a file's parity before they damage it, nor all that gained `--unclosed`.
