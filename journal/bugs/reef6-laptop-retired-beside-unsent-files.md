# reef6: a laptop was retired beside its unsent files

**Who found it.** A model that tested the newest fixes, on real processes.

**How it showed.** `remove --not-stolen` succeeded on a laptop whose own `put` was still on its way. The file never arrived, and nothing told of it.

**Cause.** The check of unsent files, and the plan's warning, looked only at gateways.

**Fix.** Both cover every machine that writes. A laptop that removes itself goes by its own outbox. Laptops send no reports, so from another laptop the plan can only say to look before wiping, as for [tide12](tide12-retired-beside-unsent-files.md).

**Cost.** One more line in the plan of a laptop's removal.

**Test.** `reef6` in `testing/known/settled`.
