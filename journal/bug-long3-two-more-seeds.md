# long3: two more seeds of the loggers' model fail

**Who found it.** A model that played about 3,800 new seeds of `--rows` after [the mends of long2](bug-long2-six-more-seeds.md), with and without `--spool` and `--vouching`. The aim was 20,000, and the machine was too busy.
About one seed in 2,000 fails, so more will be found. Each plays with `blindmesh-histories --rows --replay SEED` and the flag below. Both fail without those mends too. Neither was shown on real processes.

| Seed | How it showed | What is known |
|---|---|---|
| 100300900, `--spool` | A row was saved in two parts, and the model found the second in no listed row. | A restored card took a new log for a table that is written whole, and saved half a row. The model counts the rest as a row of its own, so the first part is the fault. |
| 100400821, `--vouching` | A recording that is aside shares records with the present one in silence. | Its successor, whose start was lost with a card, is left out for the next card's copy. We guess that it is compared with that successor only. |

**Not fixed.**
