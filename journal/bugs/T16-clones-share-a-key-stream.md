# T16: two clones of a running machine used one key stream for different bytes

**How it showed.** A gateway was copied with its memory while `put` read from a pipe. The two ciphertexts, and a guess at one copy's rows,
gave the other's.

**Cause.** An object's key is drawn as it begins, and its nonces count its chunks.

**Fix.** An object of several chunks is sealed in suite 5, in which a chunk's tag is a keyed hash of its payload, and selects its key
stream. That is the SIV construction, from the primitives of suite 3. A random nonce would have changed every size, which a batch implies
with no header. An object of one chunk stays in its old suite, and its key is mixed with its payload before anything is sealed.

**Test.** `two_clones_that_go_on_with_one_object_share_no_key_stream`. Without the fix, 800 of 800 bytes were given away. `objects-2.json`
has two new vectors, which the Python reader passes too. No frozen case changed.

**Cost.** A format: laptops must be upgraded before gateways, since an earlier version cannot open suite 5. Every payload is hashed once
more, and long ones use ChaCha20 even where AES is faster. That was not measured.

**Attacked.** Suite 5 was read as a design. Its keys are apart, the tag covers the index, the last flag and the payload, and it is compared in
constant time. Two things were wrong beside it. Clones that saved one short payload under two names gave away the XOR of their labels: 100 of
100 bytes in `nor_do_the_labels_of_clones_that_save_one_short_payload`. And a payload was hashed under the object's key with no label of
purpose, so one chosen payload led to a secret of another clone. Both the payload and the label are now mixed in, under a key of their own.
No format changes.

Clones that finish one object of several chunks with the same bytes make the same ciphertext, and its two labels share a key stream. Its name
was given before they parted, so that shows how its two times differ, and an archive sees when each arrives.
