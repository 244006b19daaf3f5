# Names under the passphrase

Status: current

**The problem.** A passphrase locked a laptop's keys, and left every name that it had listed in `catalog.sqlite` ([K38](bugs/K38-catalog-in-the-clear.md)).
Pinned names were in `pins.sqlite` too, and in the list of pins.

| Option | |
|---|---|
| SQLCipher | It needs OpenSSL in the static and Windows builds, and would replace the SQLite that gateways use for their index. It also wants the end of each page, where our checksum is. It was not built. |
| Encrypt each name | Every listing is a range of names, so they must stay in order. |
| Keep the catalog in memory | Each command would rebuild it. |
| An AEAD in the layer that adds the checksums | One flipped bit would cost a whole page, and rescuing pins reads on through bad pages. |
| **XChaCha20 in that layer, under the checksum** | RustCrypto's `chacha20` was in the program already. Each write of a page has a random nonce. |

Nothing is authenticated, since whoever can write to the disk could as well replace the program. The first 100 bytes stay clear, because SQLite reads them by themselves.
SQLite's own sums in its log are of the plain pages, so they are masked too. The layer refuses to write part of a page, which it could not encrypt.

**Only with a passphrase.** Without one the key lies beside the catalog, so encrypting would only slow reads. The key follows from the laptop's own, and not from the
passphrase, so changing that rewrites nothing, and pins can still be read once it is removed. A database's header says how it is stored.
`passphrase` overwrites the catalog, which is made again, and moves the pins to a new file. A reader's start does the same, for a crash or an upgrade.

**What it costs.** No radio bytes. Each page has 24 bytes less room, which is 0.3% of the catalog. On a busy machine, in a debug build, a running laptop listed 20,000 names
ten times in 6.5 and 6.9 s of processor time without a passphrase, and in 6.9 and 6.6 s with one. Its first listing took 0.86 s and 0.90 s.

**What is left.** Free blocks and swap may have what was written before. A long read's scratch catalog may spill into a file that is already deleted.
The state of a folder that the laptop watches has its names in the clear, as that folder does.
`row-times` and the bookmarks of `tail` have no file's name and no value but times. Each is filed under a hash of its pattern, by which a thief can confirm a guess at what was typed. A hash under the laptop's key would end that, and was not built.
