# left4: an S3 client with several connections misses a rotated log

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [W213](W213-rotation-during-get.md).

**How it showed.** Every request got 200, and the client had 3 rows of 203.

**Cause.** The server tied a `GET` to a listing only by their connection.

**Fix.** It also ties them by their program, which is the first word of the `User-Agent`. Each program's last listing of each watched name is appended to `data/s3-listings`, under a keyed hash of the name, and so outlasts a restart.
A program that has not listed a name goes by the latest listing of any other, for an hour, since scripts list with boto3 and read with pandas. An `If-Match` with the new file's ETag is no longer excused, since that may come from a `HEAD`.

| Other option | Why it lost |
|---|---|
| Refuse unless the `GET`'s own connection has listed the new file, as [a second reading](../second-reading-of-the-last-changes.md#the-proofs) proposed. | A pool lists on one connection and reads on eight. It would be refused however often it listed, which is `mill2` again. |
| Count each name's listings, and refuse that many reads. | A poller lists a hundred times for each read. And one client's refusal would use up another's. |
| Go by the process behind the socket. | Each system has its own way to find it, a service cannot see other users' processes, and a script's commands are several. |

**What it costs.** A program that reads by name is refused once, if another listed the name within the hour, the log was then rotated, and it has not read the name since that listing.

**What nobody can know.** Two programs have the same `User-Agent`, and the second lists or reads the name between the first one's listing and its `GET` on another connection. Those are the requests of one program with a pool, which has seen the old file or its new name.

**Test.** `left4_s3_client_that_reads_on_another_connection_misses_a_rotated_log.py` plays a pool, a `HEAD` first, a name that is handed on, another program's listing and a restart. All five failed before.

**Expected to fail.** [A script](../../testing/known/bugs/left4_two_s3_clients_of_one_kind_miss_a_rotated_log.py) shows the two programs with one `User-Agent`.
