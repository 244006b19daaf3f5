# K38: a passphrase leaves the catalog open

**Who found it.** It was a stated limit. A model reproduced it on real processes.

**How it showed.** A listed name was in `catalog.sqlite`, in the clear.

**Cause.** The passphrase locks only the keys.

**Fix.** [The catalog and the pins are encrypted](../names-under-the-passphrase.md).

**Test.** Its script in `testing/known/settled`.
