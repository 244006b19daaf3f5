# L31: `request` deleted the spare that was the only good copy of a key

**How it showed.** A tester who attacked [L19](L19-request-replaces-the-keys.md) rotted one bit of `machine.key`, and ran `request` again. It exited 0, and deleted `machine.key.spare`, so the backlog could never be sent.
It did the same if the key and the profile were both missing. With no profile, it also wrote into a folder of a newer version.

**Cause.** `make_request` writes the keys again, which removes their spares, and any 32 bytes pass for a key.

**Fix.** It refuses if a key is missing or differs while its spare is there, and says to copy that back. It checks the folder's version first. So does `init`.

**Test.** `a_request_keeps_the_spare_of_a_key_that_has_rotted_or_is_gone` fails without it. The check of the version has no test.

**Cost.** To give a folder a new key on purpose, the spare must be deleted too. If it is the spare that has rotted, `request` refuses until a start has renewed it.

**Attacked.** A tester tried a rotten, missing or empty key, and a rotten or empty spare, in all three roles. The first refusal said to copy the spare over the key even if it was the spare that had rotted, which destroyed the key. It now says that either may have, and to run `sync`, which tells.
`passphrase` also deleted the good spare of a rotten key, and now makes the same check. The test has both.

**Attacked again.** With a rotten key or spare, in all three roles, with and without a passphrase, following the messages always kept the good key. A sound folder was never refused.
