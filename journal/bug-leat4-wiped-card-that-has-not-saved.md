# leat4: a replaced card hides its unsent files until the new one saves

**Who found it.** A model that tested the operator's tools, by following the handbook for a failing card.

**How it showed.** A card died with a held-back version of a file, which a reading had overtaken. The new card synced. `get` gave the older version
with no warning, and `write-off` said that nothing was lost. The warning came only after the new card's first reading. `3246982c` does the same.

**Cause.** `overtaken_for_good` takes a card for gone only if its machine is out, or a later card's batch is listed. A new card's `sync` publishes nothing.

**Not fixed.** The test is `testing/known/bugs/leat4_wiped_card_hides_its_unsent_files_until_it_saves.py`.
