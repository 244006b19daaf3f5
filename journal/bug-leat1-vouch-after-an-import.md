# leat1: `vouch` after an import trusts only its first batch

**Who found it.** A model that tested the operator's tools, with random sequences of the handbook's procedures.

**How it showed.** A gateway with five held-back files was removed. They were exported, imported and vouched for, as `remove` advises.
`vouch` exited with 0, and said that four were still suspect. Reads of those exited with 3. `3246982c` does the same.

**Cause.** `vouch` trusts only what the laptop had heard of before the command (`Facts::AsShown`). `import` does not list what it delivers,
so `Admin::known_tips` lacks all but the first batch. A `sync` between the two commands avoids it.

**Not fixed.** The test is `testing/known/bugs/leat1_vouch_after_an_import_trusts_only_its_first_batch.py`.
