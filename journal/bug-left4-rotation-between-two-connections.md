# left4: an S3 client with several connections misses a rotated log

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [W213](bug-W213-rotation-during-get.md).

**How it showed.** Every request got 200, and the client had 3 rows of 203.

**Cause.** The server ties a `GET` to a listing only by their connection.

**It is still open.** The server could go by the last listing of that key on any connection. Then a fresh reader would get a needless 409 after a rotation, and some misses would stay silent.
We chose the miss, for the reasons in [the listing's design](folds-and-shared-rows.md#two-faults-of-s3-that-stay). That is no proof, as [a second reading](second-reading-of-the-last-changes.md#the-proofs) found.

**Test.** `testing/known/settled/left4_listed_etag_keeps_an_s3_client_from_missing_a_rotated_log.py` shows only that `If-Match` protects a client. It does not show the fault, which remains.
