# left4: an S3 client with several connections misses a rotated log

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [W213](bug-W213-rotation-during-get.md).

**How it showed.** Every request got 200, and the client had 3 rows of 203.

**Cause.** The server ties a `GET` to a listing only by their connection.

**Not fixed.** It could go by the last listing of that key on any connection, at the price of one 409 for a fresh reader after each rotation.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
