# H110: a start copied a rotten key over its good spare

**How it showed.** A tester of the operator's tools found it, on real processes. One bit of a laptop's `opening.key` was flipped. The next command failed, and had by then overwritten the spare.

**Cause.** Any seed makes some key, and that is compared with the roster only at the first read, after the spares were brought up to date.

**Fix.** That spare is replaced only by the key with which the machine was admitted. The error for any damaged key names the spare as the first cure.

**Test.** `a_key_that_has_rotted_is_mended_from_its_spare` failed without the fix.

**Cost.** None.

**Attacked.** A tester reran the first script, which did not show the bug. The spare outlasted `sync`, `status` and `run`, and copying it back mended the laptop. A rotten `machine.key` left its spare alone too.
