# H02: archives with no room for a large object said that all was well

**How it showed.** With more than 16 MiB free, but not that much beside one object, an archive hung up on uploads, fetched the
same object again and again, took nothing that followed it, and raised no alert.

**Cause.** `disk_full` looked only at the reserve, and a hang-up is no setback to a publisher.

**Fix.** The store remembers each signed batch whose object did not fit (`Store::unfit`). While it still would not, `disk_full`
stands, and the fetcher leaves those positions out and goes on with the rest. An upload that does not fit gets a `Decline` in
place of the hang-up, so its gateway tries the others and then raises `not_replicating`; the archive has `disk_full` for an hour
after the last such offer, or until it has room. An archive's bare offer counts for nothing, so a liar can neither raise the alert
nor have a position left out.

**Test.** `archives_with_no_room_for_an_upload_say_so_and_so_does_the_gateway` and
`an_archive_with_no_room_for_one_object_says_so_takes_the_rest_and_takes_that_one_later` each waited in vain for their alert.

**Cost.** An object that does not fit is still fetched once after each start. On the wire, a `Decline` may name a batch of zeros;
no publisher reads that field.

**Still open.** An archive that restarts while it lacks such an object is not caught up, and so judges no station until it has
room. It does send `disk_full`, and so do the other archives (H25).
And while no archive has room for a gateway's upload, its later readings wait behind that, with `not_replicating` standing.
