# A rescue from several folders

With shares, no folder has everything. Running `recover read` once for each, into one output, would be wrong: a growing file has parts in several, and an older version from a later folder would replace the newer.
So the folders fill one catalog, under the merge of their rosters. Each batch remembers every place where its bodies lie, and the first intact copy is read.

**Saying what is missing.** A hole shows in a log's chain, but a missing end does not, and nor does a station of which no folder has anything. Every archive keeps the whole book of announcements, so the rescue
holds each folder's book against all the batches. That also mends the case of one folder: an archive that had heard of a write and not yet fetched it used to give the older version with exit 0.

**Damage.** Nothing says what lay in a damaged place. To count it always would make the advice to try another folder useless, since the exit code could never become 0. To forgive it whenever there is a second folder would hide the loss
of a share. So it is forgiven only if some folder is sound, and all that the damaged one had announced or ever held has been found. We first forgave a damaged roster in the same way. A tester then added an older folder, and got a retracted version with exit 0.

**One station.** With a prefix, other producers' batches are passed over before their signatures are checked or their labels opened. Their bodies are still read, since the scan checks every record.
