# L19: `request` replaces the keys of a machine that has lost only its profile

**How it showed.** It was found while [every deletion was listed](../deletions.md). With `identity/profile.json` missing, every command advises `request`, and that wrote new keys over the old.
A gateway's backlog then belonged to a key that was gone.

**Cause.** `make_request` took a folder with no profile for a new one.

**Fix.** It makes only the keys that are not there. One that is there and cannot be read stops the command.

**Test.** `a_request_keeps_the_keys_of_a_machine_that_has_lost_its_profile`, in `crates/cli/tests/answers/losses.rs`. Without the fix it fails with "gateway-0 has a new machine.key".

**Cost.** None.

**Attacked.** A tester tried all three roles, a wrong name or role, a passphrase, `init` and `recover join`, and found [L31](L31-request-deletes-the-spare-key.md).
