# K49: one gateway's loss stops listings of the whole mesh

**Found by** a model that reproduced the stated limits. It is partly fixed.

**How it showed.** One gateway reported a loss, and S3 gave a 503 for every listing of the bucket's root. `ls` prints the other stations, and exits with 3.

**Cause.** A listing was refused for any doubt under its prefix, even one that only names the stations.

**Fix.** The list of stations is given, with each whose own listing would be refused, even if it has no file. So a client that walks the folders reads the others, and fails on that one.

**Test.** `K49_one_gateways_loss_stops_the_listing_of_stations.py` in `testing/known/settled`.

**Cost.** None. The stations must fit on one page.

**Still open.** A listing of all keys at once is still refused. S3 cannot say that a listing is short, and the lost file may be the only one that a client's pattern matches, so marking the station's other keys would not do.
A 200 there would be a wrong answer. The cap of 32 forks is untouched. The script in `bugs` has both cases.
