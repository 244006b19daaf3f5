# reef7: `--keep-deeds` made a retired replacement suspect

**Who found it.** A model that tested the newest fixes, on real processes.

**How it showed.** An admin had admitted and retired a replacement gateway before her laptop was stolen. A restatement with `--keep-deeds` left none of its history trusted. It was a regression of [yard1](yard1-thief-removes-its-own-gateway.md)'s fix.

**Cause.** Such a gateway looks like one that the thief planted, and was cut off whatever the operator had asked.

**Fix.** With `--keep-deeds` it keeps its trust. Its answer to the question of theft is not kept, so `theft_unanswered` asks a present admin.

**Cost.** With that flag, a gateway that the thief did plant stays trusted until the alert is answered.

**Test.** `reef7` in `testing/known/settled`.
