# K38: a passphrase leaves the catalog open

**Who found it.** It was a stated limit. A model reproduced it on real processes.

**How it showed.** A listed name was in `catalog.sqlite`, in the clear.

**Cause.** The passphrase locks only the keys.

**Not fixed.** The catalog would have to be encrypted. What a pin opens, and earlier orders, have no script.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
