# ford6: a gateway that only couriers reach tells nobody of a lost base

**Who found it.** A model that attacked the newest fixes.

**How it showed.** Every `import` and `export` exited with 0, and a file that was put could not be read.

**Cause.** Only `sync` and `put --wait` report a delta that is not confirmed. A carried answer cannot tell a lost base from one whose holders are dark, which was ford5.

**Fix.** `Bases` and the carried answer now say whether the lack is certain: every archive that may have the base has tried to read it. The gateway then gives the base up, as it does over a link.
So a watched file goes again by itself, and `import` exits with 3 until any other is put again, or `write-off` is run. If a dark archive may have the base, `import` says that the file is not confirmed, and the next trip asks again.

Carrying the gateway's copy of the base would need no visitor to act. But it has no keys after a restart, the gateway may have no copy, and it would take a third trip.

**Cost.** One optional field in each. If every holder fails one read by chance, a file is sent whole needlessly.

**Test.** Its script in `testing/known/settled`, which also follows the cure. The script of ford5 has the dark holders.
