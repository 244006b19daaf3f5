# T22: old seals outlast `retire-after` while only one laptop, not an admin's, is opened

**How it showed.** In checking the fix of L17 against the promises. After a removal only one analyst's laptop ran. The archives said "0 to
rewrap", and kept the seals that the removed laptop could open. That breaks P93.

**Cause.** Since L17, a seal is erased only on a rewrap by an admin or by two analysts.

**Fix.** Any member's rewrap starts the grace period again, as before L17's fix. But an archive no longer destroys what it retires. It seals the old seal and
rewraps to the first usable generation, in a new kind of note, a *reseal*, and erases them in the commit that stores it. The removed laptop lacks that
generation, and every member has it. A reader turns to the reseal when nothing else opens a capsule, and a new archive is given it with the capsule.
When another laptop is removed, the reseal is sealed again. When only gateways or archives are, it stays as it is. Analysts no longer second a lone rewrap.

**Test.** `one_analyst_who_is_no_admin_closes_the_old_seals_to_the_removed_laptop` timed out on the program without the fix. Its thief tries every key on every reseal too.
`an_admins_garbage_rewrap_costs_no_key_through_erasure_a_second_removal_and_new_archives` shows the other promise, now for an admin's laptop as well.
The simulator's `--erasure` has its first workload back, in which nobody seconds a rewrap.

**Cost.** An archive keeps about 2.6 kB for each retired capsule, where it kept nothing, and about 1.6 kB more at each later removal of a laptop, or each
rewrap that one analyst who is no admin did alone. It seals and signs once for each. There are two new kinds of note, and a trailing field beside a capsule.
A reseal of over 32 KiB is not taken from another archive, and one that rots is not fetched again.

A thief with an admin's laptop can still make the phrase necessary, by forcing a removal and minting its generation for nobody. It can do that to new data too.
Sealing to each analyst would stop that, at eight times the size, unless the thief removed them all. That is [T30](T30-generation-for-nobody.md).

**Attacked.** Two admins removed two laptops, each unaware of the other. The archives resealed to a generation that the second laptop had, and it opened everything until the
removals met. They then sealed again, and both laptops together opened nothing (`a_reseal_to_a_generation_that_a_laptop_removed_meanwhile_has_is_closed_to_it_in_turn`).
Archives of 313f794 and 30c94f91 ran beside new ones through two removals and a refill each, with no alert, equal digests and nothing left to erase. A laptop of 313f794, `recover read`
and the Python reader all read the result. A reseal that rotted held up neither a sync nor the next removal. But 313f794, started on a folder with reseals, took one for rot.
That is one reason why the folder's version is now 4.
