# spec12: a bucket that loses its landmark is down for ever

**How it showed.** A model that tested our assumptions about outside services found it. With only the object `blindmesh` deleted, no file moved again, and `cold_store_down` stood for good.

**Cause.** The landmark tells the right bucket from a wrong or emptied one, so it was written only once.

**Fix.** If it is missing, the archive looks for the last few of its moved files. If one is there with the right length, this is the right place, and it writes the landmark again.

**Test.** `a_landmark_that_is_lost_is_set_again_beside_the_files`. `the_wrong_bucket_is_an_outage_and_is_not_written_to` is unchanged.
