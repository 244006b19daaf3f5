# user6: no archive told of an unanswered theft

**How it showed.** A model that tested as a new data manager found it. An archive with `notify` said "Nothing is wrong" beside `theft_unanswered` on a shut laptop.

**Cause.** Only admins worked out the alerts of the roster.

**Fix.** Every node that watches over the mesh does, as for `no_data`: a running laptop, and an archive with `notify` or `http`. It shows what any admin in office would see. Other archives still show none.

**Cost.** Those nodes go through the roster once for each admin, at each status.

**Test.** `an_archive_that_watches_over_the_mesh_shows_an_unanswered_theft`.
