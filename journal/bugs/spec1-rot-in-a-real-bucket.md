# spec1: rot in a real bucket is never mended, and stops the scrub

**How it showed.** A model that tested our assumptions about outside services found it, with Garage and MinIO. One flipped bit made a GET fail for good. The archive called that an outage, went on counting the copy, and its scrub waited at that block for ever.

**Cause.** Our mock gave rotten bytes back. Real stores check their own blocks and fail the read, and any failed read of an object that exists counted as an outage.

**Fix.** `Bucket::read` goes on from the last byte that arrived. If three tries running bring nothing, and the bucket gives the landmark after each, the rest of that block reads as lost, and the store mends it as it does any damage. A refusal of the keys stays an outage.

**Other options.** The stores have no common code for rot, so none can be looked for. Letting the scrub skip a failing block would have found later damage, and left this copy counted.

**Cost.** A wrong verdict, as under heavy throttling, fetches one more copy from another archive. Nothing is deleted from the bucket.

**Test.** `a_block_that_always_fails_is_damage_and_the_scrub_goes_on_past_it`, and the script in `testing/known/settled`, on a real store.
