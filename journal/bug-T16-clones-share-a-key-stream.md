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

**Still open.** Two clones that finish with equal payloads share their labels' key stream, which shows where those differ.
