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

**Attacked.** An archive that was given room for such an object, but not twice that, never got it if the copy took long enough: its own spool made it "not fit" again,
and was cleared away to make room for it. A size is now forgotten once a spool of that size opens
(`an_object_that_once_did_not_fit_is_not_cleared_away_to_make_room_for_itself` found the spool gone). More had been left:

- Later readings waited behind an upload that fitted nowhere. After three rejections that object now rests between tries, for a second at first and ten minutes at most,
  and what follows it gets a range of its own, on a laptop too. `not_replicating` stands and gives the size, and `sync` ends the rest.
  Test: `later_readings_go_past_uploads_that_no_archive_has_room_for`.
- If one archive had room and no other, the readings behind the object were replicated until they filled the window, since none could land before it. Its range is now split there.
  Test: `later_readings_go_past_an_upload_that_only_one_archive_has_room_for`.
- An archive that restarted without room for one object judged no station. It is still `catching_up`, and vouches for nothing, but says `lacks_only_room` once it has all the rest,
  and then judges. `an_archive_with_no_room_for_one_object_says_so_takes_the_rest_and_takes_that_one_later` now also waits for `no_data`, and did so in vain.

The two new tests waited in vain for their readings. Each try of an object that fits nowhere costs a handshake. `status` has one more field.

**Attacked again.** With no archive, and then with one, having room for a large object, readings went past it. The gateway was then killed
four times, put back from an image, or served by a courier. Each time all was read back, and the archives agreed, once they had room.
