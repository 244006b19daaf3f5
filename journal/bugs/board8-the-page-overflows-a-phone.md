# board8: the page overflows a phone

**Who found it.** The model tester `board`, on the unchanged programs of `2e17df333`.

**How it showed.** The page overflows a phone, a refresh takes the keyboard's focus, and the search finds no alert, though its box offers that.

**What it takes.** Set a release key, at 390 px. Focus a link, and wait 4 s. Search for `holders_dark` while it is raised.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
