# osier2: A new gateway waits for ever for a proof that the last release never gives

**Who found it.** A model tester found it.

**How it showed.** Its class is WRONG, and BOUND by courier. It breaks P20 and Q125. A new gateway with `--disk-budget` works with archives of 2e17df333, and one sector of `data/files/unannounced` goes bad. Every later `sync` and `put --wait` exits 3 with "too few archives are in reach to announce it", though all answer. It showed in 4 plays of 4, one of them with the file deleted. A gateway that still has all its copies was well.

With `--courier` it takes no damage: the gateway never drops a copy for its budget, and had 8 of 8 after eight trips. That showed in 2 plays of 2 with old archives, and in 1 of 1 with new archives and an old courier's laptop. Both controls passed. A gateway of 2e17df333 has neither fault. The handbook has archives and laptops upgraded first, but the protocol's version is unchanged, so nothing enforces that or tells of it.

**Cause.** Only a signed `found` clears `Owed::unproved` and `findings.to_check`. An old archive never signs one, and an old laptop never carries one.

**A fix to try.** Where the answering archive is of the last release, take its answer that nothing is missing, together with an announced later run of the same log, as that release did. Otherwise, have the message name the archives that need an upgrade, and say in the changelog that the order also matters for budgets and couriers.
