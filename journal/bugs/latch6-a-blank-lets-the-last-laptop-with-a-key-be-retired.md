# latch6: a blank lets the last laptop with a key be retired

**Who found it.** The model tester `latch`, on the unchanged programs of `2e17df333`.

**How it showed.** `remove --not-stolen` retires the last laptop that can open replicated data. Then `status` says "Nothing is wrong", and 0 to rewrap.

**What it takes.** A new laptop is enrolled with no link, by an admin who has missed a generation. It retires the minter's laptop, syncs, and retires the other.

**What it breaks.** Q80, P94.

**Cause.** If only the leaving laptops had a generation, the proof asked the archives whether anything under it was still due for a rewrap. A blank takes a capsule off that list without giving anybody its seed. The proof also took a laptop to have each generation that was minted for it, with no envelope to show.

**Fix.** We deleted both guesses. A laptop is retired only if one that stays has an envelope of every generation that the leaving one may have, and the laptop that asks counts itself only for keys that it has opened. One `sync` on the old laptop grants them. See [the design page](../every-write-opens.md).

**Cost.** That `sync` is now needed even if nothing was ever sealed to the generation.

**Tests.** `latch6` in `testing/known/settled`, and `nor_while_only_it_has_a_generation_though_nothing_is_left_to_rewrap`.
