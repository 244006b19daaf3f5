# `verify` did not read erased keys or handouts

**How it showed.** In [seed 47003](../runs-of-the-checks.md#the-last-check-with-the-newer-features), `verify` exited 0 on a folder with zeros in its first key log. That broke P23.

**Reproduced.** An archive had a log of twelve entries, of all five kinds. On copies of it, zeros were written over each entry, over part of its header, and over its second half, and at the log's start, middle and end.
Each was tried with the node stopped and running. `verify` exited 0 in 10 of those 76 trials: all 4 on the erased entry, and all 6 on the handout. It now exits 3 in all 76.

**Cause.** The scrub read only the entries that the index names as capsules, reader seals and notes. Handouts have a table of their own, which it left out. An erased entry has no row at all, and after a rewrap those lie in long runs.
The folder of 47003 was not kept. That recording has removals and no guests, so erased entries are the likely cause, and then no key was lost.

**Wrong guess.** That adding the handouts' table would mend 47003. It is a second fault, which that run could not have met.

**Fix.** The scrub reads the handouts, and then walks each key log. A damaged stretch that can hold no key is erased again, so that it counts once. Such stretches add at most one to a pass's count, since a key that was zeroed looks the same and has been counted.
A start used to leave bare zeros where a write was torn, which the walk could not tell from damage. It now leaves an erased entry. Zeros that an earlier build left count once.

**Not chosen.** A row for each erased entry would be exact, but would change the index, and old indexes would lack those rows. Overwriting every gap would destroy what is left of a rotten recovery seal.

**What stays open.** By reading the code, an erased entry is still missed if noise fills both its header and its payload, if it loses its marker just after a rotten capsule, or, until the next start, if it is cut off the end of its log.
Damage in a stretch that a start has to index passes for a torn write, unless it costs an object.

**Tests.** `rot_in_any_byte_of_a_key_log_counts_once` and the three after it, and on real processes `crates/cli/tests/revocation/key_logs.rs`.
