# port9: an S3 query failed if one file took over ten seconds

**Who found it.** A model that tested the clients in a later round.

**How it showed.** s3fs raised `FileExpired` for the next file, which had gained a row.

**Cause.** The time of a reply counted as the client's pause.

**Fix.** A pause begins when the last reply has ended. That alone did not pass the script, probably since s3fs times out and asks for the same bytes again. Bytes now count as read only once their reply is whole.

**Test.** The script.

**Cost.** None.
