# dark6: spares that had never run stopped the drain

**Who found it.** A model that attacked the first fixes, on real processes.

**How it showed.** One of three archives was dead. Four more were admitted, and only the last was started. Three archives were up and reads were certain, but a gateway that started sent nothing.

**Cause.** [The check at a start](../one-start-check.md) wants three signers among the earliest archives, of which most have answered. Here the third signer was the seventh archive, and only three had answered.

**Fix.** Three must still sign. But two of the first three archives are enough to show that they are not all a thief's, as they were while those three were the whole mesh.

**Cost.** Two hostile archives among the first three, with one of a thief's, can now clear a gateway that they have cut off from all the others. It took three of the first five before. The design assumes one liar.

**Test.** The script, which failed before, and `a_gateway_starts_beside_a_dead_archive_its_replacement_and_spares_that_have_never_run`.
