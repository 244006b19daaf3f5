# A rescue from several folders

Status: current

With shares, no folder has everything. Running `recover read` once for each, into one output, would be wrong: a growing file has parts in several, and an older version from a later folder would replace the newer.
So the folders fill one catalog, under the merge of their rosters. Each batch remembers every place where its bodies lie, and the first intact copy is read.

**Saying what is missing.** A hole shows in a log's chain, but a missing end does not, and nor does a station of which no folder has anything. Every archive keeps the whole book of announcements, so the rescue
holds each folder's book against all the batches. That also mends the case of one folder: an archive that had heard of a write and not yet fetched it used to give the older version with exit 0.

**Damage.** Nothing says what lay in a damaged place. We first forgave it if some folder was sound, and all that the damaged one had announced or ever held was found. A tester then damaged those records too, or the roster, and added
an older folder. That gave old data, and a retracted version, with exit 0. So such a place always counts. Rot in a body is different, since its batch says what it was, and another copy makes up for it.

**A folder with no roster** used to end the rescue before it had written anything. It is now read by the others' roster, and the rescue exits 3, since the lost one may have had a later removal.

**One station.** With a prefix, other producers' batches are passed over before their signatures are checked or their labels opened. Their bodies are still read, since the scan checks every record.
