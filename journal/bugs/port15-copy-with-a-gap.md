# port15: a copy with a gap stayed beside the renamed log

**Who found it.** A model that tested the clients in a later round.

**How it showed.** Its rows were in the folder twice, in silence.

**Cause.** Its size was no version's. A copy under `NAME~folder` had no name of the mesh.

**Fix.** The first is named, as in [port8](port8-moved-mirror.md). The second is traced by its true name.

**Test.** The script, with and without `--folder`.

**Cost.** None.
