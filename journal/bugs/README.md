# The bugs

One page for each bug that has been worked on since `313f794`: how it showed, its cause, the fix, its test, and what the fix cost. A page says so if a part is still open.
The open ones are in [the known issues](../../README.md#known-issues).

## The ledger

[ledger.tsv](ledger.tsv) has a line for each bug that was open at `2e17df333`, or has been found since, with its state, its tests and its page. The tables below index the older pages.
`python3 -m testing.known --check` compares the ledger with the tests, the pages and the README. Models found, fixed and checked these bugs, so none of this is an outside audit.

| State | Meaning |
|---|---|
| `fixed` | Its test failed before and passes now. The case that first showed it was played again, and a tester who had not written the change tried to break it. |
| `open` | It remains, even if it was narrowed or has gained a warning. Its test is expected to fail, and its page says what was tried. |
| `no-fix` | Its page proves that no fix is possible, and a second reader failed to break that proof. Its test is expected to fail. |
| `not-a-bug` | Twenty plays of its history on `2e17df333` found all well, or it breaks no promise and misleads no user. A second reader agreed. |

## Data that is lost

| | |
|---|---|
| [L01](L01-read-errors-delete-the-backlog.md) | A moment of read errors deletes a gateway's backlog |
| [L02](L02-saves-under-a-dead-capsule.md) | One bad sector loses every later save |
| [L03](L03-receipts-for-held-rows.md) | Receipts for held rows lose later saves |
| [L04](L04-two-logs-with-one-number.md) | A kill in a log's first write deletes later saves |
| [L05](L05-deleting-an-open-file.md) | `--watch-delete` deletes a file that is open |
| [L06](L06-read-back-from-the-cache.md) | `--watch-delete` trusts the cache, and not the card |
| [L07](L07-remove-retires-the-only-holders.md) | `remove` retired the only holders of replicated objects |
| [L08](L08-generation-without-envelopes.md) | A generation that was minted offline spread without its envelopes |
| [L09](L09-spare-copies.md) | Spare copies kept new readings off a card |
| [L10](L10-end-of-a-file-never-saved.md) | A gateway that is often switched off never saves a file's end |
| [L11](L11-cut-across-a-shift.md) | A cut in flight across a shift loses a save |
| [L12](L12-backup-cut-the-bucket-short.md) | Checking a backup cut the live archive's segment short |
| [L13](L13-first-release-deletes-the-backlog.md) | The first release deletes the backlog once its profile is back |
| [L14](L14-receipt-on-a-garbage-rewrap.md) | Archives signed receipts for a backlog whose seal had been swapped for garbage |
| [L15](L15-mended-without-a-seal.md) | What a restarted gateway sent again stayed at one copy, and not even the phrase opened it |
| [L16](L16-edit-far-back.md) | An edit far back in a growing file is never saved |
| [L17](L17-garbage-rewrap-erases-the-seal.md) | A stolen laptop's garbage rewrap erased the only good seal |
| [L18](L18-four-suspects.md) | Four suspected losses |
| [L19](L19-request-replaces-the-keys.md) | `request` replaces the keys of a machine that has lost only its profile |
| [L20](L20-archives-data-under-a-producer.md) | An archive's data lost its seals under a gateway's identity |
| [L21](L21-run-waits-behind-a-sync.md) | A `run` waited behind a `sync`, and saved nothing meanwhile |
| [L22](L22-copies-in-a-dead-bucket.md) | `remove` counted copies in a bucket that was down |
| [L23](L23-generation-after-a-full-disk.md) | A removal just after a full disk spread a generation with no envelopes |
| [L24](L24-remove-beside-emptied-archives.md) | `remove` retired the last holder while two archives were empty |
| [L25](L25-laptop-that-counts-no-copies.md) | A laptop with `--keep own` retired an archive without counting copies |
| [L26](L26-remove-of-an-emptied-archive.md) | `remove` retired the last holder together with an emptied archive |
| [L27](L27-remove-of-the-last-that-knows.md) | `remove` retired the last archive that knew of a file |
| [L28](L28-offline-remove-of-the-last-holder.md) | A laptop with no link removed the last holder |
| [L29](L29-bucket-that-gives-nothing-back.md) | A bucket that gave no data back passed for well |
| [L30](L30-remove-after-the-founder-has-left.md) | Once their admitter was out, `remove` took three dark holders |
| [L31](L31-request-deletes-the-spare-key.md) | `request` deleted the spare that was the only good copy of a key |
| [L32](L32-remove-of-a-dark-holder.md) | `remove` of a dark holder left fewer than three copies |

## Wrong answers

| | |
|---|---|
| [W01](W01-dropped-link-passes-for-caught-up.md) | A refilling archive called itself caught up after one pause |
| [W02](W02-archives-vouch-without-proof.md) | A restored archive vouched after hearing any one other |
| [W03](W03-rows-that-drop-out.md) | Rows that were replicated drop out of a file in silence |
| [W04](W04-deleted-file-goes-on.md) | `--watch-delete` hides the rows that it deleted |
| [W05](W05-read-gives-up-on-two-claims.md) | A read gave up on what only two archives claimed |
| [W06](W06-last-batch-hides-history.md) | A removed gateway's history turned suspect when its last batch was missing |
| [W07](W07-s3-says-what-get-says.md) | S3 gave 200 where `get` warns |
| [W08](W08-recover-read-lost-segment.md) | `recover read` exited 0 when a segment was gone |
| [W09](W09-page-checksums.md) | A flipped bit in the catalog gave an older version |
| [W10](W10-rebuild-after-the-check.md) | A catalog that was rebuilt in mid-listing ended it in silence |
| [W11](W11-written-off-sealed.md) | After `write-off`, `get` gave an older version in silence |
| [W12](W12-backlog-that-died-with-its-card.md) | A backlog that died with its card was said to be on its way |
| [W13](W13-cut-tar-stream.md) | `put --tar` takes a stream that broke off for whole |
| [W14](W14-put-of-a-changing-file.md) | `put` saves a splice of a file that changes under it |
| [W15](W15-get-piped-into-put.md) | `get \| sort \| put` saves an empty version |
| [W16](W16-pin-link-drops.md) | `pin` exited 0 when the link dropped |
| [W17](W17-pin-power-cut.md) | What `pin` had confirmed was gone after a power cut |
| [W18](W18-pin-renamed-file.md) | A pinned file that had been renamed could not be read offline |
| [W19](W19-pin-and-budget.md) | The disk budget deleted what a pin needs |
| [W20](W20-pin-contested-name.md) | A pin missed what came while a name was contested |
| [W21](W21-patterns.md) | Patterns left files out in silence |
| [W22](W22-open-file-changes.md) | A file that was open in Python changed version |
| [W23](W23-duckdb-same-time.md) | DuckDB kept an old version that had the same time |
| [W24](W24-read-by-id.md) | `get ID` did not warn of a retraction |
| [W25](W25-names-by-case.md) | `get -r` overwrote a name that differs only in case |
| [W26](W26-no-attributes.md) | Without extended attributes, `get -r` took one version for another |
| [W27](W27-odd-keys.md) | S3 listed odd keys wrongly |
| [W28](W28-no-archive-not-found.md) | A laptop that knew of no archive said "not found" |
| [W29](W29-shortened-segment.md) | `verify` called a shortened segment intact |
| [W30](W30-kill-in-a-save-warns-for-good.md) | A kill during a save makes a name warn for good |
| [W31](W31-crash-before-the-upgrade.md) | A crash before the upgrade makes a file warn for good |
| [W32](W32-conflict-that-never-ends.md) | A conflict in a watched file never ends |
| [W33](W33-couriers-carry-losses.md) | A loss at a courier's gateway reaches no reader |
| [W34](W34-snapshot-with-memory.md) | A gateway that is put back with its memory gives an older version |
| [W35](W35-rename-that-no-scan-saw.md) | A rename that no scan saw leaves other bytes the latest |
| [W36](W36-three-suspects.md) | Three suspects: a written-off fork, a declined batch, and `vouch` after `import` |
| [W37](W37-receipt-outlives-its-disk.md) | A receipt counted after its signer had lost its disk |
| [W38](W38-sync-on-the-small-side.md) | An archive's `sync` succeeded on the small side of a split |
| [W39](W39-unread-objects-were-called-lost.md) | Objects that could not be read yet were called lost |
| [W40](W40-removed-archive-and-two-dark-ones.md) | A removed archive and two dark ones hide a write |
| [W41](W41-emptied-during-a-restart.md) | A log that is emptied during a restart is a conflict |
| [W42](W42-aborted-upload-is-saved.md) | An S3 upload that had been aborted was saved, over a later one |
| [W43](W43-found-again-behind-the-cursor.md) | A batch that is found again never reaches the catalog |
| [W44](W44-pin-over-a-rotten-batch.md) | `pin` succeeded over a batch that had rotted |
| [W45](W45-summary-from-before-the-strays.md) | `sync` gave the mesh's count from before its own objects had landed |
| [W46](W46-rescue-calls-a-loss-held-up.md) | `recover read` called a loss held up |
| [W47](W47-image-fills-a-loss-at-the-end.md) | A loss at the end of a log was forgotten once an image filled its position |
| [W48](W48-ready-before-refilled.md) | A restored archive said `ready` before it had refilled |
| [W49](W49-a-loss-comes-to-doubt-a-later-file.md) | A loss came to cast doubt on a file that was proved later |
| [W50](W50-rotten-envelope.md) | `verify` passed a rotten envelope |
| [W51](W51-renamed-file-warns.md) | A renamed file warns of rows that it did not lose |
| [W52](W52-admitted-in-a-split.md) | An archive that was admitted in a split hid replicated writes |
| [W53](W53-parting-note-and-a-ticket.md) | A parting note answered for a removal that came in a ticket |
| [W54](W54-removal-forgets-a-loss.md) | Removing a gateway forgot the loss that it had signed |
| [W55](W55-rescue-ignores-a-reported-loss.md) | `recover read` ignored a loss at the end of a log |
| [W56](W56-importing-gateway-drops-a-loss.md) | A gateway that imported a courier's file dropped its report of a loss |
| [W57](W57-first-read-misses-a-loss.md) | The first read of a laptop that had been shut missed a signed loss |
| [W58](W58-write-off-covers-a-later-loss.md) | A laptop's write-off covered the next loss too |
| [W59](W59-void-replacement.md) | A void replacement left its station, and the old gateway's versions were read with no word |
| [W60](W60-keep-own-trusts-nothing.md) | `remove` on a laptop with `--keep own` trusted nothing |
| [W61](W61-unknown-s3-call.md) | An S3 call that the server did not know overwrote the object |
| [W62](W62-replaced-during-a-look.md) | A file that was replaced during a look was cut to the old one's length |
| [W63](W63-verify-read-the-cache.md) | `verify` read the kernel's cache |
| [W64](W64-laptop-that-keeps-its-own-knows-nothing.md) | A laptop with `--keep own` gave an empty set's digest after `sync` |
| [W66](W66-renamed-after-a-kill.md) | After a kill in mid-save, a renamed file was a conflict |
| [W67](W67-backup-under-a-later-log.md) | A backup that was copied over a crashed laptop gave old versions in silence |
| [W68](W68-one-failed-look.md) | One look that missed a file dropped the rows of those deleted before it |
| [W69](W69-rotation-by-copy.md) | A rotation by copying dropped the rows of deleted files |
| [W70](W70-read-error-split-a-file.md) | A read error that passed dropped deleted rows from their name |
| [W71](W71-card-swapped-between-looks.md) | A card that was swapped between two looks lost its rows in silence |
| [W72](W72-laptop-that-keeps-its-own-hears-of-no-loss.md) | A laptop that keeps only its own never heard of a reported loss |
| [W73](W73-zeros-in-a-mirror.md) | A power cut left zeros in a copy that `get -r` called current |
| [W74](W74-python-loses-a-version.md) | Python did not find a version that it had just listed |
| [W75](W75-gateway-sync-in-a-cut.md) | A gateway that keeps others' objects called itself caught up when its link dropped |
| [W76](W76-since-leaves-out-a-wrong-clock.md) | `ls --versions --since` left out a version with a wrong clock, and did not say so |
| [W77](W77-contested-station.md) | A station that two admins gave away at once misled in three ways |
| [W78](W78-later-admin-distrusts-what-was-kept.md) | A later admin's plain `remove` trusted nothing of a replacement |
| [W79](W79-touch-ended-a-warning.md) | A `touch` ended the warning of lost rows |
| [W80](W80-refused-write-of-the-cursor.md) | One refused write of `outbox/cursor` left a false conflict for good |
| [W81](W81-write-off-hides-an-earlier-position.md) | After a restart, a loss that was written off hid a new one |
| [W82](W82-second-rot-forgotten.md) | An archive that had mended the first of two rots called itself whole |
| [W83](W83-stale-receipt-in-one-session.md) | Within one session, a receipt counted after its signer had lost its disk |
| [W84](W84-empty-file-passed-for-a-log.md) | A file that had been empty passed for a log |
| [W85](W85-offline-laptop-has-nothing-to-rewrap.md) | A laptop with no archive in reach said that nothing was left to rewrap |
| [W86](W86-rotated-onto-a-deleted-name.md) | A log that was rotated onto a deleted one's name hid that one's rows |
| [W87](W87-loss-of-a-cards-first-objects.md) | The loss of a card's first objects was forgotten |
| [W88](W88-caught-up-with-an-empty-archive.md) | A gateway that keeps all caught up with an archive that had an empty disk |
| [W89](W89-sync-past-holders-it-cannot-dial.md) | A laptop's `sync` succeeded without what only archives behind a firewall held |
| [W90](W90-deleted-rows-are-never-replaced.md) | Three more ways for deleted rows to drop out of a name in silence |
| [W91](W91-rotation-ends-a-warning.md) | A rotation onto a deleted log's name ended the warning of the file's old name |
| [W92](W92-deleted-rows-that-are-still-silent.md) | Deleted rows can still drop out of a name in silence |
| [W93](W93-second-round-of-receipts.md) | The second round of receipts could count a stale one too |
| [W94](W94-whole-within-two-seconds.md) | A signer that is wiped and whole again within 2 s still counts |
| [W95](W95-kill-in-a-gathering.md) | A kill during a gathering parted a file from its deleted rows |
| [W96](W96-rotated-before-it-is-saved.md) | A file that is rotated before it is saved takes the warning of deleted bytes away |
| [W97](W97-rotation-during-a-stop.md) | A rotation onto a deleted log's name, during a stop, warns of rows that were only renamed |
| [W98](W98-version-on-one-slow-archive.md) | A version that only one slow archive has is missed with no warning |
| [W99](W99-daily-log-is-spliced.md) | A log that is begun again each day was joined to the last in silence |
| [W100](W100-archive-that-cannot-serve.md) | An archive that could not serve just then passed for one that had lost its disk |
| [W101](W101-read-errors-on-the-last-holder.md) | Read errors on the last holder made a read say "not found" |
| [W102](W102-query-mixes-two-versions.md) | DuckDB mixed two versions of a name |
| [W103](W103-head-of-a-doubtful-file.md) | `rclone copy` took its old copy of a doubtful file for current |
| [W104](W104-check-passed-when-stopped.md) | `status --check` passed with no node running |
| [W105](W105-whole-without-what-was-declined.md) | An emptied signer was whole without a write that its allowance had declined |
| [W106](W106-parting-note-on-the-old-host.md) | The parting note on an archive's old host vouched for its old disk |
| [W107](W107-three-signers-in-turn.md) | Once three had signed in turn, a receipt counted after its signer had lost its disk |
| [W108](W108-gathered-twice.md) | Rows that two copies of a card both gathered passed for a new write |
| [W109](W109-import-keeps-a-loss.md) | `import` kept a loss to itself, if its file had no object |
| [W110](W110-rescue-with-no-data.md) | `recover read` of a folder with no `data` succeeded |
| [W112](W112-limits-set-at-once.md) | Of several `expect` commands at once, some exited 0 and had no effect |
| [W113](W113-doubtful-empty-file.md) | S3fs read a doubtful file as empty, in silence |
| [W114](W114-metrics-of-a-node-that-cannot-tell.md) | `/metrics` said that all was well on a node that could not tell |
| [W115](W115-failed-commit-is-believed.md) | After a failed commit of its catalog, a laptop gave the older version in silence |
| [W116](W116-loss-on-a-card-that-was-put-back.md) | A loss on a card that was put back gave the older version in silence |
| [W117](W117-card-from-before-a-rotation.md) | A card that went back to before a rotation lost rows in silence |
| [W119](W119-set-aside-passed-for-unreadable.md) | A sound gateway's export said that its card had failed, and stopped reads |
| [W120](W120-rescue-with-part-of-a-roster.md) | `recover read` succeeded with part of a roster |
| [W121](W121-sync-before-the-reports-are-saved.md) | A new archive's `sync` ended before it had saved the reports of losses |
| [W122](W122-unfetched-objects-called-lost.md) | Objects that only a bucket had were called lost while that was down |
| [W123](W123-verify-skipped-the-small-files.md) | `verify` did not read the small files |
| [W124](W124-paused-put-and-a-wiped-node.md) | A paused `put --wait` printed a line for an object that went with its disk |
| [W125](W125-rclone-and-a-stuck-clock.md) | rclone kept an old copy when a logger's clock was stuck |
| [W126](W126-retraction-of-an-empty-object.md) | Earlier builds ignored the retraction of an empty object |
| [W127](W127-empty-lists-from-different-times.md) | Empty lists from different times made an archive whole |
| [W128](W128-restart-forgets-what-was-declined.md) | After a restart, an archive no longer said what its allowance had kept out |
| [W129](W129-longer-copy-of-a-short-file.md) | A longer copy of a short deleted file repeats its first rows |
| [W130](W130-snapshot-of-a-running-archive.md) | An archive that is put back with its memory vouches for its old disk |
| [W131](W131-gateways-card-from-before-a-rotation.md) | A gateway's own card from before a rotation loses rows in silence |
| [W132](W132-write-with-no-row-is-gathered.md) | A write that added no row was gathered into older rows, and lost its place |
| [W133](W133-killed-put-overtakes-the-next.md) | A killed `put` overtook the next one of the same name |
| [W134](W134-loser-takes-the-stations-name.md) | After a restatement, the loser of a station took its name |
| [W135](W135-vouching-beside-a-lack.md) | "You still have all that was replicated" stood beside a warning that something was missing |
| [W136](W136-takeover-and-earlier-laptops.md) | A laptop with an earlier build passed over a takeover, and gave the older version |
| [W137](W137-own-unsent-file-is-a-conflict.md) | A laptop calls its own unsent file a conflict |
| [W138](W138-put-stops-without-a-word.md) | A `put` whose output was closed stopped part way, without a word |
| [W139](W139-replicated-data-called-lost-in-a-split.md) | In a split, replicated data is called lost, if its gateway once lost something |
| [W140](W140-hidden-name-beside-three-dark.md) | A name whose known versions were hidden was "not found" beside three dark archives |
| [W141](W141-write-off-says-that-nothing-is-lost.md) | `write-off` said that nothing more was lost, as it gave up a replicated file |
| [W142](W142-backlog-of-a-running-clone.md) | The backlog of a clone that still runs is called lost |
| [W143](W143-deleted-database-is-begun-again.md) | A deleted database was begun again with no warning |
| [W144](W144-budget-under-a-read.md) | A laptop's disk budget took batches from under a read |
| [W145](W145-rclone-of-one-doubtful-file.md) | `rclone copy` of one doubtful file kept an old copy, and succeeded |
| [W146](W146-since-and-a-log-whose-clock-went-back.md) | `--since` left out a log whose clock had gone back, and did not say so |
| [W147](W147-sealed-suspect-version.md) | A suspect version that could not be opened yet was left out in silence |
| [W148](W148-void-archives-take-data-along.md) | Three archives that became void took replicated data with them |
| [W149](W149-own-older-unsent-version.md) | A laptop read its own older version, which it had yet to send |
| [W150](W150-pandas-mixes-two-versions.md) | Pandas mixed two versions of a Parquet file |
| [W151](W151-put-of-two-tar-streams.md) | `put --tar` hid or dropped a file of a second stream |
| [W152](W152-version-among-the-options.md) | `fsspec.open(url, version=ID)` read the latest version |
| [W153](W153-verify-read-the-buckets-cache.md) | `verify` checked its cache of the bucket |
| [W154](W154-copy-that-comes-over-several-looks.md) | A deleted file that was downloaded again had every row twice, with no warning |
| [W155](W155-last-archive-that-knows-is-stopped.md) | While the last archive that knew of a file was stopped, reads said "not found" |
| [W156](W156-another-read-hides-a-rebuild.md) | Another read hid a rebuilt catalog from a listing that was under way |
| [W157](W157-rows-that-an-earlier-build-dropped.md) | Rows that an earlier build dropped from a name stay out after the upgrade |
| [W158](W158-suspect-cap-is-silent.md) | A laptop's cap on suspect data kept out a replicated version in silence |
| [W159](W159-emptied-file-reads-as-its-old-rows.md) | An emptied file of rows read as its old rows |
| [W160](W160-settled-join-silences-later-warnings.md) | Settling a join silenced later warnings that nobody had looked at |
| [W161](W161-command-renews-a-parting-note.md) | Any command on a stopped archive renewed its parting note |
| [W162](W162-one-retracted-row-silences-lost-rows.md) | Retracting a file's last row silenced the loss of all its others |
| [W163](W163-two-mirrors-splice-a-copy.md) | Two overlapping runs of `get -r` spliced two versions into one copy |
| [W164](W164-binary-dat-is-cut-at-a-newline.md) | A binary `.dat` was cut at its last newline |
| [W165](W165-short-log-passed-for-state.md) | A short deleted log passed for a file of state, and its rows dropped out in silence |
| [W166](W166-retracted-row-is-saved-again.md) | A restored or wiped card brought back a retracted row, with no warning |
| [W167](W167-python-glob-gives-files-for-folders.md) | Python's `glob` gave files for a pattern of folders |
| [W168](W168-sync-gave-up-on-slow-dials.md) | A laptop's `sync` returned without a replicated batch that it knew of |
| [W169](W169-recover-keys-on-keep-own.md) | `recover keys` passed over capsules, and said that it had missed none |
| [W170](W170-laptops-sync-beside-three-dark.md) | A laptop's `sync` said "Nothing is wrong" while it lacked a replicated object |
| [W171](W171-rot-before-a-rebuild.md) | Batches that rotted under a listing were left out of it in silence |
| [W172](W172-last-knower-is-indexing.md) | While the last archive that knew of a file rebuilt its index, reads said "not found" |
| [W173](W173-binary-dat-is-joined.md) | A binary `.dat` was joined to the deleted one before it, with no warning |
| [W174](W174-padded-binary-dat-is-joined.md) | A binary `.dat` whose end passed for text was joined to the next |
| [W175](W175-write-off-ends-a-warning-that-never-came.md) | A `write-off` accepted suspect data of which no read had warned |
| [W176](W176-new-command-beside-an-old-node.md) | Beside a node of the first release, a new `get --version` gave the latest version |
| [W177](W177-two-files-in-one-stream.md) | `import` of two files in one stream took only the first roster |
| [W178](W178-rescue-passes-a-lost-earlier-version.md) | `recover read` exited 0 on a folder that had lost an earlier version's bytes |
| [W179](W179-key-log-cut-short-after-a-kill.md) | `verify` passed a killed archive whose key log had lost its last envelopes |
| [W180](W180-suspect-version-that-ranks-lower.md) | A suspect latest version that ranked below the trusted one was left out in silence |
| [W181](W181-lists-from-a-node-that-is-behind.md) | A running node that was behind answered `members` and `ls` with no warning |
| [W182](W182-sync-succeeds-without-what-is-pinned.md) | A laptop's `sync` exited with 0 though its link went before it had what was pinned |
| [W183](W183-stale-read-beside-two-frozen-archives.md) | Beside two frozen archives, `--stale` threw away what the others had said |
| [W184](W184-card-swapped-in-mid-look.md) | A card that was swapped in the midst of a look lost its rows in silence |
| [W185](W185-abandoned-upload-overtakes-the-next.md) | An S3 upload that its client had given up overtook the next one of the same key |
| [W186](W186-long-binary-dat-keeps-its-old-header.md) | A binary `.dat` of over 4 MiB read as its old header and its new records |
| [W187](W187-samples-that-pass-for-lines.md) | Two more kinds of binary `.dat` were joined to the deleted one before them, with no warning |
| [W188](W188-completion-with-a-wrong-checksum.md) | `CompleteMultipartUpload` with a wrong checksum got 200 |
| [W189](W189-retracted-row-takes-the-name-along.md) | Retracting a rotated log's last row made its name read as the rotation before |
| [W190](W190-upgrade-of-a-spare-card-ends-a-warning.md) | Upgrading a spare card ended the warning that it had saved a later version |
| [W191](W191-killed-unpin-undoes-the-next-pin.md) | A killed `unpin` undid the `pin` that followed it |
| [W192](W192-version-id-is-ignored.md) | Python's `open(name, version_id=ID)` read the latest version |
| [W193](W193-unended-line-overtakes-a-later-put.md) | A watched file's unended last line overtakes a later `put` of its name |
| [W194](W194-old-write-off-hides-the-next-loss.md) | After a `write-off` and a backup, the next rot was silent |
| [W199](W199-card-goes-on-with-an-earlier-file.md) | A card of the first release went on with an earlier file, and reads stayed short in silence |
| [W195](W195-spent-budget-passes-for-caught-up.md) | A laptop whose budget was spent passed for caught up |
| [W196](W196-removal-planned-without-the-slow.md) | A plain `remove` distrusted what only slow or dark archives had |
| [W197](W197-fork-hides-a-loss.md) | The other side of a fork passed for what an archive had lost |
| [W198](W198-fork-after-a-loss.md) | A fork that came after a loss hid it |
| [W200](W200-noise-splits-a-joined-log.md) | Noise in a `.dat` of text splits it from the deleted rows before it |
| [W201](W201-backlog-of-an-upgraded-spare.md) | A spare card's later version was passed over in silence if the card was upgraded before it exported |
| [W210](W210-two-objects-with-one-ordinal.md) | A group of mixed priorities gave two objects one ordinal, so a twin was listed twice |
| [W211](W211-ninth-wiped-card.md) | From a gateway's ninth wiped card on, reads warned of unsent files |
| [W213](W213-rotation-during-get.md) | `get -r` left out a log that was rotated after it was listed |

## What a thief can do

| | |
|---|---|
| [T01](T01-keep-grants-to-a-removed-laptop.md) | `keep` sealed the new generation to a laptop that was removed while it asked |
| [T02](T02-forgotten-remover.md) | A gateway forgot a removal with its author |
| [T03](T03-records-overflow.md) | A gateway that lacked over 16 MiB of records was sent none |
| [T04](T04-expired-url.md) | An expired presigned URL worked for ever |
| [T05](T05-forgotten-at-a-start.md) | A gateway that had forgotten a removal published to the removed laptop |
| [T06](T06-dark-witnesses.md) | A removal took 361 syncs to arrive |
| [T07](T07-slow-rosters.md) | A stolen admin's valid records took cubic time to check |
| [T08](T08-restatement-thrown-away.md) | On a slow radio, a restatement behind junk never arrived |
| [T09](T09-different-floods.md) | Different floods on different archives outlasted six restatements |
| [T10](T10-forks-outlive-the-removal.md) | A removed gateway's forks kept out its trusted history, and kept digests apart |
| [T11](T11-retraction-of-a-shared-id.md) | Retracting a thief's file hid another station's |
| [T12](T12-returning-archive-serves-seals.md) | An archive that has missed a removal serves the removed laptop |
| [T13](T13-backdated-forgery.md) | `--trust-before` trusted a backdated forgery |
| [T14](T14-trust-through-with-a-laptops-keys.md) | `--trust-through` trusted a forgery that was made with a laptop's keys |
| [T15](T15-unpin-power-cut.md) | Unpinned files came back after a power cut |
| [T16](T16-clones-share-a-key-stream.md) | Two clones of a running machine used one key stream for different bytes |
| [T17](T17-void-before-its-first-sync.md) | A gateway whose admitter was removed before it had synced never heard of that |
| [T18](T18-garbage-capsule-is-due-for-ever.md) | A thief's garbage capsule kept the rewrap from ending |
| [T19](T19-exceptions-to-the-25-syncs.md) | A gateway could take more than 25 syncs to hear of a removal |
| [T20](T20-restatement-lets-back-a-removed-gateway.md) | A restatement lets back a removed gateway, and plans hide what a thief has ended |
| [T21](T21-endless-dials.md) | A stolen admin could use up every machine's open files |
| [T22](T22-old-seals-wait-for-a-second-laptop.md) | Old seals outlast `retire-after` while only one laptop, not an admin's, is opened |
| [T23](T23-cutoff-undone.md) | `remove --trust-through` was undone in silence |
| [T24](T24-honest-archive-blamed-for-junk.md) | A gateway blamed an honest archive for a thief's junk |
| [T25](T25-dashboard-names-a-file.md) | A gateway's dashboard named a file that it could not save |
| [T26](T26-notes-that-overflow-a-frame.md) | A few dozen of a thief's notes stopped laptops from reading, even after its removal |
| [T27](T27-shunned-archive-cannot-show-a-long-removal.md) | An archive that a gateway shunned could not show it a long removal |
| [T28](T28-records-sent-back.md) | An archive sent a gateway's records back, and was blamed for it |
| [T29](T29-swapped-names.md) | A thief's names for gateways outlasted its removal, in silence |
| [T30](T30-generation-for-nobody.md) | A stolen admin can make the phrase necessary, and more than once |
| [T31](T31-thief-moves-a-replacement.md) | A thief took a replacement gateway out of its station |
| [T32](T32-thief-takes-a-removed-gateways-name.md) | A thief's own key took the name of a station whose first gateway had been removed |
| [T33](T33-keep-chooses-the-thiefs-admission.md) | `keep gauge/gauge~ID` chose the thief's admission of a replacement that had its station's name |

## What one hostile archive can do

| | |
|---|---|
| [A01](A01-one-archive-answers-for-the-dark.md) | One archive answered for those that were dark |
| [A02](A02-nearest-archive-decides.md) | The nearest archive alone decided a read |
| [A03](A03-padding-escapes-audits.md) | A padded have-list escaped every audit |
| [A04](A04-dripped-answer.md) | One byte a second stopped all repair of a gateway's objects |
| [A05](A05-false-progress.md) | False `Progress` held a gateway for hours |
| [A06](A06-spools-filled-every-disk.md) | One archive's unfinished uploads filled every other's disk |
| [A07](A07-moving-claims.md) | Claims that kept changing kept every node behind |
| [A08](A08-invented-reports.md) | An invented report stops reads, even after the liar's removal |
| [A09](A09-junk-spends-the-budget.md) | One archive spent a gateway's monthly budget |
| [A10](A10-evicted-spools.md) | Evicted spools kept an upload from ever ending |
| [A11](A11-hearsay-erases-claims.md) | Hearsay erased what dark archives had |
| [A12](A12-floods.md) | Strangers took every place, and hostile archives' lists added up |
| [A13](A13-made-up-tip-stops-reads.md) | One made-up tip stopped every read of a station |
| [A14](A14-archive-pushes-out-relayed-envelopes.md) | A hostile archive pushes out the envelopes that a gateway relays |
| [A15](A15-loss-taken-back.md) | One archive's word took back a loss that a gateway had signed |
| [A16](A16-run-that-ends-before-it-starts.md) | A run that ends before it starts could stop a follower |
| [A17](A17-invented-lack-names-nobody.md) | An archive that invented a lack could not be found |
| [A18](A18-unserved-claim-after-a-crash.md) | A hostile archive can keep the others catching up, if all of them crash |
| [A19](A19-go-between-changes-a-lack.md) | A go-between could add a lack to a signed answer, or take one out |
| [A20](A20-batch-of-another-producer.md) | One hostile archive stopped every read of a station |
| [A21](A21-mute-claimer.md) | One hostile archive makes every read wait a minute, one after another |
| [A22](A22-archives-that-hang-up-hold-a-gateway.md) | A few dozen archives that hang up held a gateway for hours |

## Standing still, and false alerts

| | |
|---|---|
| [H01](H01-slow-link.md) | `get` and `pin` always failed on a slow link |
| [H02](H02-no-room-for-a-large-object.md) | Archives with no room for a large object said that all was well |
| [H03](H03-nothing-is-wrong-without-evidence.md) | "Nothing is wrong" needed no evidence |
| [H04](H04-new-analyst-lacks-a-key.md) | A new analyst could read nothing, and no `sync` granted it the key |
| [H05](H05-sigbus-on-a-full-card.md) | Every command died of SIGBUS on a full card with small blocks |
| [H06](H06-one-bad-sector.md) | One unreadable sector stopped a node for good |
| [H07](H07-upgrade-on-a-full-card.md) | An upgraded gateway with a full card never started |
| [H08](H08-cold-store-on-a-full-disk.md) | `--cold-store` never started on a full disk |
| [H09](H09-one-bad-inode.md) | One bad inode stopped a node, and `recover read` |
| [H10](H10-bad-sector-in-catalog.md) | A bad sector in the catalog stopped all reads |
| [H11](H11-rebuild-ran-out-of-files.md) | A rebuild of the index ran out of files |
| [H12](H12-many-exports-fork-the-log.md) | Many exports stop every read of a station |
| [H13](H13-hung-folder.md) | A watched folder that hangs stops the gateway, with no alert |
| [H14](H14-budget-without-a-clock.md) | A gateway with no clock never gets its budget back |
| [H15](H15-frequent-waits-keep-a-gateway-from-connecting.md) | Frequent waits keep a gateway from connecting |
| [H16](H16-two-cut-uploads-wipe-each-other-out.md) | With short spells of link, two cut uploads wipe each other out |
| [H17](H17-declined-batch-keeps-archives-behind.md) | One declined batch kept restarted archives catching up |
| [H18](H18-a-gateway-that-is-wiped-at-each-boot.md) | A gateway that is wiped at each boot is refused for good |
| [H19](H19-bucket-on-a-thin-line.md) | Nothing large moved to the bucket on a thin line |
| [H20](H20-bucket-come-back.md) | `get` failed while archives fetched from their buckets |
| [H21](H21-slow-join.md) | An upload that took long to join never completed |
| [H22](H22-version-marker.md) | `ListObjectVersions` failed when a file grew between pages |
| [H23](H23-python-station-prefix.md) | A loss at gauge-10 stopped Python's `find` of gauge-1 |
| [H24](H24-unwritable-names.md) | `get -r` and `recover read` could never write some names |
| [H25](H25-another-archives-faults.md) | Another archive's full disk was never told |
| [H26](H26-alert-that-keeps-coming-back.md) | An alert that keeps coming back is never told |
| [H27](H27-card-below-the-folder.md) | A card inside the watched folder drops out unnoticed |
| [H28](H28-a-laptops-loss-alert-never-ends.md) | A laptop's loss stays an alert for good |
| [H29](H29-twins-put-history-below-three.md) | Twin batches put a whole history below three |
| [H30](H30-two-power-cuts-pass-for-rot.md) | Two power cuts pass for rot |
| [H31](H31-power-cut-passed-for-damage.md) | A power cut passed for damage to the index |
| [H32](H32-clock-put-right.md) | A clock that is put right makes every station overdue |
| [H33](H33-keep-own-says-all-is-lost.md) | A laptop with `--keep own` said that all was lost |
| [H34](H34-restart-forgets-a-liar.md) | A restart forgot that an archive had failed its audits, and one refused message held up all later ones |
| [H35](H35-three-dead-ends.md) | `recover join` from an old roster exited with 0, and left the laptop out |
| [H36](H36-hung-read-of-the-index.md) | A hung read of the index silenced the node |
| [H37](H37-heartbeats-behind-have-lists.md) | Heartbeats waited behind have-lists |
| [H38](H38-many-watched-files.md) | A gateway passes its 32 MiB |
| [H39](H39-sweep-of-bad-files.md) | More files whose loss stopped a start |
| [H40](H40-forks-keep-archives-catching-up.md) | A removed gateway's forks kept restarted archives catching up |
| [H41](H41-declined-for-good.md) | What was declined of a removed gateway stayed on one archive |
| [H42](H42-pins-behind-at-a-start.md) | A laptop raised `pins_behind` before it had dialled anyone |
| [H43](H43-save-waits-behind-another-command.md) | With no node running, a save waits behind a command that waits for the archives |
| [H44](H44-messages-change-places.md) | The last message said "No longer so" of an alert that stood |
| [H45](H45-short-spells-keep-the-first-page-in.md) | Short spells of link and one hanging address kept a gateway's first page in |
| [H46](H46-a-need-is-parked.md) | An archive lacked the same objects for minutes, with an idle line |
| [H47](H47-a-fifth-thread.md) | A gateway ran a fifth thread |
| [H48](H48-slow-twin.md) | A twin that was slow to fetch raised `below_three` |
| [H49](H49-budget-overshoot.md) | An upload went on past the monthly budget |
| [H50](H50-thin-line-behind-a-proxy.md) | An archive that filled a thin line through a proxy called healthy archives dark |
| [H51](H51-alert-during-a-slow-delivery.md) | An alert that came and went during a slow delivery was never told |
| [H52](H52-receipts-by-courier-after-a-removal.md) | After a removal, a gateway took no receipts by courier |
| [H53](H53-a-silent-archive-kept-a-gateway.md) | An archive that answered only dials kept a gateway for ever, if the next two were dark |
| [H54](H54-thirty-archives-on-a-slow-line.md) | Thirty archives choked a laptop's slow line |
| [H55](H55-slow-read-from-a-bucket.md) | A slow read from a bucket was given up |
| [H56](H56-dashboard-on-a-slow-line.md) | On a slow line the dashboard never refreshed |
| [H57](H57-s3-on-a-full-disk.md) | S3 stopped a start on a full disk |
| [H58](H58-rotten-copy-of-the-roster.md) | A rotten copy of the roster stopped a start |
| [H59](H59-two-kills-pass-for-a-loss.md) | After two kills, a replicated large object passed for lost |
| [H60](H60-monitors-bad-inode.md) | A start did not name a bad inode in `monitor` |
| [H61](H61-rows-before-a-long-tail.md) | Rows before a long unended tail were not saved |
| [H62](H62-export-holds-back-a-generation.md) | After a removal, what came by courier was closed to later analysts |
| [H63](H63-backup-over-a-gateway.md) | A backup that was copied over a gateway's folder made replicated objects pass for lost |
| [H64](H64-restart-ends-over-allowance.md) | A restart alone told that `over_allowance` had ended |
| [H65](H65-rescue-without-its-bucket.md) | `recover read` wrote nothing if the archive's bucket was gone or down |
| [H66](H66-ended-alert-comes-back.md) | An alert that had ended came back when every archive crashed |
| [H67](H67-old-write-error-stops-a-start.md) | A write error from before a kill stopped the next start |
| [H68](H68-stalled-one-way.md) | On thin lines, a live archive passed for dark for a few seconds |
| [H69](H69-parts-made-no-way.md) | A gateway's spare copies did not make way for an upload in parts |
| [H70](H70-empty-upload-spoiled-the-next.md) | After an empty file, the AWS CLI failed its next upload |
| [H71](H71-keep-own-shows-an-ended-alert.md) | A laptop with `--keep own` shows a gateway's alert that has ended |
| [H72](H72-rot-in-the-cursors-name.md) | Rot in the name that repeats the cursor made a false loss, or hid a real one |
| [H73](H73-courier-only-image-keeps-its-alert.md) | A gateway that only exports could not end its loss's alert after an image was put back |
| [H74](H74-refilled-archive-never-signs.md) | A refilled archive never signed for a backlog from before a removal |
| [H75](H75-sealed-twin-stops-reads.md) | A sealed twin of a replicated batch stops reads of its station |
| [H76](H76-one-restart-beside-two-dark.md) | With two archives dark, one crash of a third stops S3 until they are back |
| [H77](H77-killed-gateway-waits-for-most-archives.md) | After an unclean stop, a gateway sends nothing while half of the archives are dead |
| [H78](H78-write-off-did-not-end-damaged.md) | `write-off` did not end `damaged`, if a segment was gone everywhere |
| [H79](H79-suspect-cap-stops-a-refill.md) | The cap on suspect bytes stopped the refill of what three had signed for |
| [H80](H80-held-up-by-courier.md) | Reads stayed stopped after a held-up object had come by courier |
| [H81](H81-stamps-and-earlier-builds.md) | Upgraded archives that only dial counted as dark on nodes of 313f794 |
| [H82](H82-clones-in-step.md) | Clones that saved in step raised no alert |
| [H83](H83-old-couriers-file.md) | A courier's file that came late brought back an alert, and stopped reads |
| [H84](H84-import-gave-up-on-a-cold-read.md) | An archive's `import` gave up when its disk had to be read |
| [H85](H85-settle-in-a-plan.md) | A removal's plan listed a `settle` as a retraction with no name |
| [H87](H87-old-file-of-eras.md) | A gateway that could not read its small files raised a false conflict |
| [H88](H88-start-that-read-nothing.md) | After a start that could read nothing of its outbox, a conflict never ended |
| [H89](H89-unreadable-spool.md) | An archive that could not read its spool fetched one object without end, and said nothing |
| [H90](H90-late-report-behind-a-proxy.md) | A laptop whose proxy only delivers was slow to report that no archive answers |
| [H91](H91-restart-ended-a-stall.md) | A restart ended the alerts of a gateway that was still stuck |
| [H92](H92-stall-that-never-ended.md) | An alert of a stall came back with every save |
| [H93](H93-hung-sector-in-a-set-aside-log.md) | A sector that hangs in a set-aside log stops every start |
| [H94](H94-replacement-waits-for-a-removal.md) | In a mesh of three, a replacement signs nothing until the dead archive is removed |
| [H95](H95-sync-beside-three-dark.md) | With three archives dark, `sync` on a healthy one does not end |
| [H96](H96-run-cuts-off-a-slow-put.md) | A gateway's `run` cuts off a `put` that began before it |
| [H97](H97-retirement-beside-two-dark.md) | Retiring an archive while two others are dark stops S3 |
| [H98](H98-upgrade-of-a-full-laptop.md) | A laptop that is upgraded on a full disk reads nothing |
| [H99](H99-sync-before-the-end-of-a-review.md) | `sync` ended while files that had been set aside were still being deleted |
| [H100](H100-read-errors-are-not-tried-again.md) | What the last holder had failed to read was tried again only by the weekly scrub |
| [H101](H101-fork-beyond-the-suspect-cap.md) | An archive waited for ever for batches that its own cap kept out |
| [H102](H102-pushes-that-nobody-needs.md) | A thin line went on sending first copies that their archive already had |
| [H103](H103-scrub-stuck-at-a-bad-sector.md) | A scrub never got past a bad sector in the midst of a batch |
| [H104](H104-lab-did-not-wait-for-the-scrub.md) | The lab judged the disks before the scrub had ended |
| [H105](H105-founding-beside-an-archive-that-never-starts.md) | An archive that never starts stops a mesh that two admins found |
| [H106](H106-write-seen-before-its-bytes.md) | A scan in the midst of a write saved an empty part, and ended a hold |
| [H107](H107-keys-lost-without-a-capsule.md) | `keys_lost` asked for the phrase where that could open nothing |
| [H108](H108-rescue-of-a-running-archive.md) | `recover read` called a healthy running archive damaged |
| [H109](H109-import-doubts-what-it-has-proved.md) | `import` said that an object would wait, when none did |
| [H110](H110-rotten-key-replaces-its-spare.md) | A start copied a rotten key over its good spare |
| [H111](H111-unfinished-version-passes-for-a-rival.md) | An unfinished version passed for another disk's |
| [H112](H112-an-ended-alert-stood-on-a-laptop.md) | An alert that had ended stood on a laptop after a liar's removal |
| [H113](H113-python-glob-takes-in-other-doubts.md) | Python's `glob` had the doubts of stations that it left out |
| [H114](H114-killed-mirror-leaves-a-draft.md) | A killed `get -r` left a hidden file in the mirror |
| [H115](H115-no-margin-for-uploads.md) | A gateway that took many uploads had no margin of memory |
| [H116](H116-rot-just-after-a-rotation.md) | Rot just after a rotation warns of a file that the logger removed |
| [H117](H117-photographs-pass-for-a-database.md) | Photographs that had been growing pass for a database |
| [H118](H118-rotation-while-a-gateway-is-put-back.md) | A rotation while a gateway is put back from an image passes for lost rows |
| [H119](H119-sync-left-before-its-alert-had-ended.md) | A laptop's `sync` left before it had ended its alert |
| [H120](H120-lock-on-a-copy-holds-up-a-mirror.md) | Another program's lock on one copy held up `get -r` |
| [H121](H121-any-mount-passes-for-a-new-card.md) | Before Linux 6.8, any mount passes for a new card |
| [H122](H122-replacement-after-a-gap.md) | A replacement after a gap is told as lost rows |
| [H123](H123-rotten-rewrap-is-not-fetched-again.md) | A rewrap that a read found rotten was not fetched again |
| [H124](H124-windows-command-never-ends.md) | On Windows, a command with no node running did its work and never ended |
| [H125](H125-gateway-build-has-outgrown-8-mb.md) | The gateway build for armv7 has outgrown its 8 MB |
| [H126](H126-readmes-first-command-fails.md) | The README's first command did not run |
| [H127](H127-earlier-visit-overrules-a-later.md) | A gateway's earlier visit could overrule a later one |
| [H128](H128-overlapping-mirrors-blame-case.md) | Overlapping runs of `get -r` refused a file as if its name differed only in case |
| [H129](H129-scarce-fork-waits.md) | The scarce side of a fork waits behind objects that are safe |
| [H130](H130-rescue-with-a-rotten-bucket-name.md) | One rotten byte in the name of its bucket stopped the rescue of a folder |
| [H131](H131-cloned-comes-back-after-its-cure.md) | The cure for `cloned`, followed to the letter, brought the alert back |
| [H132](H132-root-checks-a-stopped-service.md) | `sudo blindmesh status --check` exited 1, and not 3, if the service was stopped |
| [H133](H133-retraction-after-a-rotation-is-a-false-conflict.md) | Retracting a rotated log's last row makes the live log warn of lost rows |
| [H134](H134-shift-waits-for-strays.md) | A gateway with a shift due and a log set aside sent nothing |
| [H135](H135-refused-file-is-not-named.md) | A file that could not be opened, for lack of permission, was not named |
| [H136](H136-socket-deleted-under-a-node.md) | Commands cannot reach a node whose socket has been deleted |
| [47003](verify-skips-erased-keys.md) | `verify` did not read erased keys or handouts |
| [47002 D](status-waits-for-the-tiers-queue.md) | `status` waited for a stalled disk on an archive with a cold store |
| [47002 C](judge-takes-a-put-to-outlive-its-card.md) | The judge took a `put` on `logger1` to outlive its card |
| [Orders](deliveries-push-out-a-failure.md) | Later deliveries pushed a failed order out of the docket |

## Since `3246982c`, by id

| | |
|---|---|
| [ford1](ford1-no-room-for-parity.md) | A small change was refused for want of room for parity |
| [ford2](ford2-question-with-no-data.md) | A courier's file with no new data gets no answer about a base |
| [ford3](ford3-export-waits-for-a-backlog.md) | `export` waited for the watcher without end |
| [ford4](ford4-parity-of-a-rotten-base.md) | A delta rested on a base that had rotted before it got parity |
| [ford5](ford5-courier-gives-up-a-dark-base.md) | A courier's answer gave up a base whose holders were dark |
| [ford6](ford6-courier-tells-of-no-lost-base.md) | A gateway that only couriers reach tells nobody of a lost base |
| [ford7](ford7-laptops-wait-skips-the-mending.md) | A laptop's `put --wait` passes over what all archives forgot |
| [ford8](ford8-bad-sector-in-a-second-capsule.md) | `verify` passes a bad sector in a capsule's second copy |
| [fresh1](fresh1-fresh-write-called-gone.md) | A write that had only just landed was called gone |
| [fresh2](fresh2-read-gives-up-on-an-upgrade.md) | A read gave up while an upgraded mesh made its first list |
| [gauge1](gauge1-last-sector-of-a-body.md) | Parity did not mend the sector in which a large body ends |
| [gauge2](gauge2-unreadable-sector-not-mended.md) | Parity did not mend an unreadable sector that it covered only in part |
| [gauge3](gauge3-rotten-copy-of-a-capsule.md) | Nothing checked the second copy of an outbox's capsule |
| [gauge4](gauge4-laptop-misses-nothing.md) | A laptop, and `put --wait`, did not miss what every archive had lost |
| [gauge5](gauge5-follower-never-offers-its-copy.md) | A laptop never sent again what the archives had lost without a trace |
| [gauge6](gauge6-held-rows-have-no-parity.md) | Rows that waited for the link had no parity |
| [gauge7](gauge7-rotten-small-file-fails-verify.md) | A rotten small file failed `verify` for good |
| [gauge9](gauge9-envelopes-alert-stands.md) | A moment without file descriptors left `disk_errors` standing |
| [judge1](judge1-own-batch-taken-for-another-cards.md) | A gateway takes its own batch for another card's |
| [judge2](judge2-failed-and-exits-0.md) | `get -r` says that a file has failed, and exits 0 |
| [K6](K6-rows-that-no-look-saw.md) | Rows that no look saw are lost in silence |
| [K7](K7-last-row-at-a-truncation.md) | A whole last row was dropped at a truncation, in silence |
| [K8](K8-resent-without-keys.md) | A batch that is sent again has no keys |
| [K9](K9-write-that-all-forgot.md) | Nobody missed a write that every archive had lost |
| [K13](K13-rows-twice-in-silence.md) | Rows were listed twice in silence |
| [K14](K14-half-a-row.md) | Half a row read as whole |
| [K73](K73-second-recording.md) | The second recording was not played by the suite, and lacked five kinds of fault |
| [K78](K78-recorded-judge-excused-too-much.md) | The recorded judges excused what the promises do not |
| [K79](K79-bounds-on-reads.md) | Three bounds on what a read costs had been raised |
| [K80](K80-tests-bent-round-one-copy.md) | Two tests had been bent round an object with one copy |
| [K81](K81-three-tests-failed-once.md) | Three tests each failed once, with no cause shown |
| [K82](K82-evidence-was-not-kept.md) | Breaches were closed by a cause that only fits |
| [K83](K83-together-excused-too-much.md) | The test of every feature together excused too much |
| [K84](K84-margin-for-envelopes.md) | The test of a flood of envelopes allowed three times their bytes |
| [K85](K85-scripts-deleted-unplayed.md) | Six scripts were deleted without being played |
| [No id](settled-race-ends-in-silence.md) | A settled race that could not set up was only skipped |
| [K86](K86-edit-far-back.md) | An edit far back in a long log gives a state that never was |
| [K87](K87-spent-budget-hides-a-loss.md) | A spent budget kept a loss from readers |
| [K88](K88-renamed-away-and-back.md) | A file that is renamed away and back reads as another card's |
| [field12](field12-databases-of-an-earlier-release.md) | After an upgrade, listings warn of a database that only gained rows |
| [user36](user36-true-old-dates.md) | A true date of years ago was marked as a wrong clock |
| [late1](late1-shut-laptop-revives-an-order.md) | A laptop that was shut brought back a cancelled order |
| [late2](late2-torn-after-a-restart.md) | A database without its journal was saved torn after a restart |
| [late3](late3-picture-loses-its-name.md) | A picture that grew lost its name to the next |
| [late4](late4-comma-in-a-pattern.md) | A comma in `watch-ignore` had every file ignored |
| [late5](late5-closed-and-copied.md) | A recording that was closed, copied and begun again was listed twice |
| [late6](late6-time-cut-to-the-second.md) | A copy with a coarser time doubled a log |
| [loss12](loss12-large-file-starves.md) | A large file starved, and `sync` hung, while others kept coming |
| [loss13](loss13-descriptors-in-a-commit.md) | A moment without file descriptors stopped a node for good |
| [loss14](loss14-keep-later-comes-too-late.md) | `--keep-later` did nothing after a plain retraction |
| [loss15](loss15-retracted-picture-reads-as-empty.md) | A retracted picture that was renamed read as empty |
| [mill3](mill3-log-packed-between-two-looks.md) | A follower misses a log that is packed between two looks |
| [No id](chatter-test-depends-on-phase.md) | A test of chatter depended on when its count began |
| [No id](claim-overtakes-a-decline.md) | A third receipt came ten seconds late |
| [client1](client1-old-etag-for-ever.md) | pandas kept reading a log as it was once listed |
| [client2](client2-tail-omits-a-branch.md) | `tail` left out the live log after a restore |
| [client3](client3-zero-byte-drops-rows.md) | One zero byte dropped 600 rows |
| [client4](client4-restart-repeats-a-moved-file.md) | A restarted follower repeated a moved file |
| [client5](client5-all-is-ignored.md) | `--all` was ignored after an earlier follower |
| [client6](client6-rows-that-end-in-a-return.md) | Rows that end in a carriage return were one row |
| [client7](client7-undo-never-reaches-a-follower.md) | `retract --undo` never reached a follower |
| [client8](client8-too-few-rows-beside-a-gap.md) | `tail` exited 0 with 1 row of 100 |
| [client9](client9-short-copy-under-a-rotated-name.md) | `get -r` left a short copy under a rotated name |
| [client10](client10-half-a-row.md) | Half a row was printed as a whole one |
| [client11](client11-move-overtakes-its-file.md) | A follower lost a file whose move overtook it |
| [client12](client12-versions-of-a-renamed-name.md) | `ListObjectVersions` left out a renamed name |
| [client13](client13-each-version-printed-whole.md) | A follower printed all of a file's rows with each version |
| [client14](client14-feed-ignores-stale.md) | `--stale` did not reach `tail NAME` or `--arrived-since` |
| [client15](client15-arrived-on-two-archives.md) | `--arrived-since` missed a file that two archives had |
| [client16](client16-suspect-name-is-404.md) | S3 said 404 of a file whose only version is suspect |
| [client17](client17-two-uploads-in-a-second.md) | rclone kept the first of two uploads in one second |
| [client18](client18-rclone-passes-over-1970.md) | `rclone --update` kept a thief's bytes |
| [client19](client19-bookmarks-outlive-their-rows.md) | A power cut kept the bookmarks and lost the rows |
| [client20](client20-one-station-stops-all.md) | One station's doubt stopped `--arrived-since` and `--follow` for all |
| [client21](client21-columns-of-another-version.md) | DuckDB read one version's rows under another's columns |
| [clone1](clone1-rival-listed-aside.md) | A clone's rows are now and then listed aside, with no conflict |
| [core1](core1-kill-forgets-an-unannounced-write.md) | After a kill, `sync` confirmed a write that was not announced |
| [core2](core2-write-off-confirms.md) | `write-off` made `sync` confirm what was not announced |
| [core3](core3-sure-by-an-old-roster.md) | An emptied archive was sure by the roster in its backup |
| [core4](core4-certain-among-two.md) | A laptop that knew two archives was certain of "not found" |
| [core5](core5-full-book-drops-announcements.md) | A running laptop filled its book, and then dropped announcements in silence |
| [core6](core6-small-mesh-skips-the-read.md) | Among five archives, an old card missed an announced removal |
| [core7](core7-dead-replacement.md) | A replacement that died left a mesh that needed the phrase |
| [core8](core8-plain-remove-of-three-dark-archives.md) | A plain `remove` of three cut-off archives lost replicated data |
| [core9](core9-first-list-elected-again.md) | Newcomers to an upgraded mesh elected a first list again |
| [core10](core10-full-disk-stalls-a-hand-over.md) | One full disk stalled a hand-over, with no alert for that |
| [core11](core11-released-by-an-order.md) | `sync` did not announce what an order released during it |
| [dark1](dark1-whole-copy-that-holds-nothing.md) | `sync` of a whole copy exited 0 with a station missing |
| [dark2](dark2-homes-count-as-dark.md) | `remove` took every archive that only dials for dark |
| [dark3](dark3-outage-taken-for-rot.md) | An outage of a bucket's data disk was taken for rot, for good |
| [dark4](dark4-export-beside-full-archives.md) | `export` hung and failed beside full archives |
| [dark5](dark5-no-drain-among-six.md) | With two of six archives dark, one restart stops the drain |
| [dark6](dark6-spares-that-never-ran.md) | Spares that had never run stopped the drain |
| [dark7](dark7-list-with-nothing-to-spare.md) | An admission just after a death stopped reads and the drain |
| [dark8](dark8-export-beside-a-put.md) | `export` beside a `put` skipped the check after a start |
| [dark9](dark9-wiped-gateway-at-another-archive.md) | A wiped gateway stayed in conflict at another archive |
| [dark10](dark10-last-addressed-copy.md) | A drain let the last copy that can be dialled go |
| [desk1](desk1-follower-drops-new-readings.md) | A follower dropped new readings that looked dated |
| [desk2](desk2-binary-records-as-rows.md) | A follower prints binary records as rows |
| [desk3](desk3-old-pattern-stops-a-start.md) | An old settings file stopped an upgraded gateway |
| [desk4](desk4-narrow-pattern-ignores-all.md) | A narrow pattern ignored every file |
| [desk5](desk5-many-rotations.md) | A follower lost rows when over 64 files rotated |
| [desk6](desk6-cancelled-order-revived.md) | A cancelled order was carried out after `readmit` |
| [desk7](desk7-rotation-across-a-wipe.md) | A follower lost the rows of a log that was rotated across a wipe |
| [desk8](desk8-wedged-connection.md) | An unfinished result wedged a DuckDB connection |
| [desk9](desk9-order-twice-after-readmit.md) | An order was carried out twice after `readmit` and a wipe |
| [desk10](desk10-two-clients-one-marker.md) | A second client let a paged `ListObjects` miss a file |
| [desk11](desk11-s3fs-does-not-raise-file-expired.md) | s3fs did not raise `FileExpired` |
| [desk12](desk12-two-moves-and-a-clock.md) | A follower lost rows after two moves and a clock that went back |
| [desk13](desk13-moved-in-twice.md) | A follower repeated a file that was moved in twice |
| [desk14](desk14-removal-leaves-an-order-behind.md) | A sync that brought a removal left an order behind |
| [desk15](desk15-cluster-of-zeros.md) | `tail` left out a log that ended in a cluster of zeros |
| [desk16](desk16-rclone-update.md) | `rclone --update` kept an older upload of the same second |
| [disk1](disk1-full-gateway-does-not-start.md) | A full gateway did not start again |
| [disk2](disk2-unread-while-waiting.md) | One failed read of a waiting file stopped its station's reads |
| [disk3](disk3-refused-save-comes-back.md) | A refused save came back as another disk's version |
| [disk4](disk4-saves-after-a-failed-fsync.md) | Saves were confirmed after a failed fsync |
| [disk5](disk5-scrub-skips-the-outbox.md) | Rot in a held-back file was silent until its original had gone |
| [disk6](disk6-file-counted-after-a-failed-fsync.md) | `send` counted archives whose fsync had failed |
| [disk7](disk7-one-sector-undid-the-orders.md) | One bad sector undid a gateway's orders |
| [disk8](disk8-unstored-order-called-applied.md) | An order that a full card had not stored was shown as applied |
| [disk9](disk9-bad-inode-of-the-cursors.md) | A bad inode of `data/watch` stopped all saving |
| [disk10](disk10-rot-in-the-spending.md) | One bit in the count of spending silenced a gateway |
| [disk11](disk11-read-error-lists-a-gz-twice.md) | A passing read error listed a log beside its `.gz`, in silence |
| [gate1](gate1-deleted-file-vanishes-into-its-copy.md) | A deleted file vanished if the folder had a copy of it |
| [gate2](gate2-merge-overtakes-its-rows.md) | A merged log was hidden before its rows had arrived in the other file |
| [gate3](gate3-second-hard-link.md) | A file's second hard link was never saved |
| [gate4](gate4-commit-in-a-new-log.md) | `sync` missed a commit in a new `-wal` |
| [gate5](gate5-put-and-log-hide-each-other.md) | A log and a file that was put hid each other |
| [gate6](gate6-database-reset-by-cp.md) | A database that was reset with `cp` was hidden |
| [gate7](gate7-tar-names-twice.md) | `put --tar` gave two files one name in silence |
| [gate8](gate8-daily-table-hidden.md) | A daily table with a constant header or footer was hidden by the next |
| [gate9](gate9-power-cut-takes-commits.md) | A power cut took replicated rows out of a database |
| [gate10](gate10-budget-and-power-cuts.md) | A gateway on a power timer never used up its budget |
| [gate11](gate11-deleted-with-unsaved-commits.md) | A database was deleted with unsaved commits |
| [gate12](gate12-wide-rows-cut.md) | Rows of over 4 kB were cut |
| [gate13](gate13-version-aimed-at-another.md) | A small version overtook a bulky file, and hid the one before that |
| [gate14](gate14-live-log-reads-as-its-old-copy.md) | Deleting an old copy made the live log read as that copy |
| [gate15](gate15-merge-in-a-large-folder.md) | In a folder of thousands of files, a merged log was listed twice |
| [gate16](gate16-card-stays-busy.md) | A card stayed busy if the watched folder was a folder on it |
| [gate17](gate17-large-file-stops-looks.md) | One large file stopped all looks |
| [gate18](gate18-restart-during-a-rewrite.md) | A restart during a slow rewrite listed a log twice |
| [gate19](gate19-torn-last-row.md) | A log that ended in a torn row was hidden by the next |
| [gauge8](gauge8-spare-holds-back-a-safer-list.md) | One spare that has not started keeps a mesh on its list of three |
| [hub1](hub1-courier-repeats-rows.md) | A follower repeated rows that a courier brought too |
| [hub2](hub2-last-archive-with-an-address.md) | `remove` took the only archive that could be dialled |
| [hub3](hub3-put-wait-beside-a-loss.md) | `put --wait` succeeded while `saved_lost` stood |
| [hub4](hub4-small-file-never-mended.md) | A small file that had rotted in both copies was never mended |
| [hub5](hub5-log-packed-unseen.md) | A follower missed a log that was compressed while its gateway was off |
| [K1](K1-delta-on-a-lost-base.md) | Deltas on a lost base were confirmed |
| [K2](K2-deleted-before-it-was-sent.md) | `watch-delete` deleted files that no archive had |
| [K3](K3-one-copy-on-the-card.md) | One flipped bit loses a saved file that is not sent |
| [K4](K4-forced-removal-drops-a-write.md) | A forced removal or a restatement dropped a write in silence |
| [K5](K5-retraction-hides-later-deltas.md) | A retraction hid later deltas |
| [K11](K11-log-taken-for-state.md) | A log that is taken for a file of state leaves the listing |
| [K12](K12-sync-exits-0-with-rows-unsent.md) | `sync` exited 0 with rows unsent |
| [K15](K15-later-version-is-a-start.md) | A later version that was only the start of another card's file read as the older |
| [K16](K16-copied-and-truncated.md) | A follower repeated a log that was copied and truncated |
| [K25](K25-old-copy-of-the-same-size.md) | Some S3 clients keep an old copy of the same size |
| [K89](K89-suspect-copy-stays.md) | `get -r` leaves a thief's data in a copy that it refuses |
| [K89](K89-gap-in-a-listing.md) | `ls` listed a file with a gap as whole |
| [K17](K17-write-off-accepts-suspect-data-unshown.md) | `write-off` accepted suspect data that its plan did not show |
| [K18](K18-laptop-has-not-caught-up.md) | A laptop's `sync` exited 0 without catching up |
| [K19](K19-librarian-hides-a-version.md) | A librarian can leave a version out |
| [K20](K20-verify-passes-damage.md) | `verify` exited with 0 on a damaged key log |
| [K21](K21-rescue-from-an-old-or-damaged-folder.md) | `recover read` was silent about an old or damaged folder |
| [K22](K22-object-on-one-archive.md) | An object that only one archive had was left out in silence |
| [K23](K23-lazy-read-omits-a-warning.md) | A lazy read omits a warning of unproved order |
| [K26](K26-late-file-after-256-names.md) | A very late file overwrote a later one |
| [K28](K28-many-starts.md) | Many starts with no link made a false conflict |
| [K29](K29-export-skips-the-check.md) | A restored card exported to a removed laptop |
| [K32](K32-removal-during-an-upgrade.md) | A removal during an upgrade missed the older archives, and `remove` said that all was well |
| [K37](K37-card-confirms-a-guess.md) | A stolen card confirms a guess at a file |
| [K38](K38-catalog-in-the-clear.md) | A passphrase leaves the catalog open |
| [K41](K41-metadata-service-asked-unbidden.md) | The program asks the host's metadata service, unasked |
| [K43](K43-overloaded-archives.md) | Overloaded archives stood still, or closed each other's connections |
| [K44](K44-rewrap-lists-in-memory.md) | The lists of a rewrap are in memory |
| [K45](K45-cold-store-and-memory.md) | An archive with a cold store passed 256 MiB |
| [K46](K46-reads-share-no-budget.md) | A laptop's memory has no bound |
| [K48](K48-archive-that-drips.md) | An archive that drips holds up some reads |
| [K51](K51-ls-waits-for-a-bucket.md) | `ls` hangs while the cold store is down |
| [K52](K52-sync-beside-a-stream.md) | `sync` never ended beside a stream of files |
| [K53](K53-stranger-at-the-same-address.md) | A stranger crowds out an S3 client at its own address |
| [K55](K55-commits-left-behind.md) | Some commits of a database were never saved |
| [K56](K56-repair-waits-for-the-allowance.md) | Repair waited for the allowance |
| [K59](K59-order-for-a-while.md) | An order for a while ended late or early |
| [K62](K62-full-archive-and-sleeper.md) | Repair waits for room, or for an archive that sleeps |
| [K63](K63-rebuild-stops-other-stations.md) | A rebuilt catalog stopped reads of sound stations |
| [K64](K64-card-drops-out.md) | A card that dropped out raised no alert |
| [K67](K67-copies-that-take-no-turns.md) | Two running copies raise no alert until they take turns |
| [K68](K68-put-wait-and-earlier-files.md) | `put --wait` said nothing of earlier files that were held back |
| [K69](K69-older-protocol-sends-nothing.md) | A gateway with an older protocol sends nothing |
| [K71](K71-second-admins-first-archives.md) | If a second admin admits the first archives, nothing is announced |
| [keys1](keys1-removals-put-off-the-erasure.md) | Each later removal began `retire-after` again |
| [keys3](keys3-orders-dropped-with-their-gateway.md) | Orders vanished while their gateway was out |
| [keys4](keys4-earlier-file-on-a-new-card.md) | On a new card, an earlier file overwrote a later one |
| [keys5](keys5-sync-never-mints.md) | After concurrent removals no order could be given |
| [keys6](keys6-librarians-outbox-opens-the-fleet.md) | A librarian's outbox opened every station, past the erasure |
| [keys7](keys7-removal-brings-back-a-wider-invitation.md) | Removing an admin brought back a wider invitation |
| [keys8](keys8-keep-signs-a-thiefs-invitation.md) | `remove ADMIN --keep GUEST` signed an invitation that its plan said would end |
| [keys9](keys9-restatement-voids-staying-admins.md) | A restatement voided the decisions of an admin who stayed |
| [keys10](keys10-command-outlived-its-time.md) | `on-receive` outlived its ten minutes |
| [keys11](keys11-narrowing-loses-to-a-renewal.md) | A narrowing lost to a concurrent renewal |
| [keys12](keys12-last-laptop-that-opens.md) | `remove` retired the last laptop that could open some data |
| [known1](known1-keyless-batch.md) | A batch with no keys let a read give the older version |
| [known2](known2-edit-lost-when-the-log-leaves.md) | An edit far back was lost when the log left the folder |
| [known3](known3-orphan-whose-file-has-left.md) | `sync` confirmed an orphan whose file had left the folder |
| [known4](known4-one-bit-twenty-files.md) | One rotten bit lost many unsent files |
| [lazy1](lazy1-pin-without-a-base.md) | A pin succeeded without a delta's base |
| [lazy2](lazy2-undo-by-name-goes-by-old-names.md) | `retract --undo NAME` restored only the versions that the laptop had listed |
| [lazy3](lazy3-verdict-beside-a-gap.md) | One listing during a backlog hid a file from that laptop for good |
| [lazy4](lazy4-shared-rows-forgotten.md) | One listing during a backlog ended the warning of shared rows |
| [lazy6](lazy6-log-hidden-behind-a-backlog.md) | A log was taken for overwritten while its true successor was backlog |
| [lazy7](lazy7-old-name-points-to-another-file.md) | With a librarian, an old name pointed to another file |
| [lazy8](lazy8-pin-of-a-branch.md) | A pin of an old card's file kept nothing |
| [lazy9](lazy9-rolling-log-not-found.md) | A trimmed log was "not found", and its copy was deleted |
| [lazy10](lazy10-merge-brings-back-retracted-rows.md) | A trim or a merge brought retracted rows back |
| [lazy11](lazy11-copy-and-truncate-behind-a-backlog.md) | A rotation by copying hid the last rotation behind a backlog |
| [lead1](lead1-cursor-outgrows-its-slot.md) | One cursor outgrew its slot, and no watched file was saved |
| [lead2](lead2-short-runs-never-erase.md) | An archive with short runs never erased |
| [lead3](lead3-rows-lost-at-a-rotation.md) | A follower lost the rows before each rotation |
| [lead4](lead4-local-time-taken-for-utc.md) | Python took a local time for UTC |
| [lead5](lead5-keep-later-outlives-its-undo.md) | `--keep-later` outlived its `--undo` |
| [lead6](lead6-put-behind-a-renamed-file.md) | Another card's `put` was "not found" |
| [lead7](lead7-retract-by-name-with-no-link.md) | `retract NAME` with no link hid the good version |
| [lead8](lead8-burst-and-trim.md) | A burst and a trim between two looks hid replicated rows |
| [lead9](lead9-restored-laptop-publishes.md) | A restored laptop published to a removed one |
| [lead10](lead10-second-first-list.md) | A restored founder began a second first list |
| [lead11](lead11-wrong-clock-skips-thirty-days.md) | One wrong clock skips the 30 days of shares |
| [lead12](lead12-no-latest-version.md) | s3fs with `version_aware` left out a doubtful file |
| [lead13](lead13-identical-days-become-one.md) | `--watch-delete` made one file of identical days |
| [lead14](lead14-guest-opens-a-gateway-that-lost-its-name.md) | A guest went on opening a gateway that had lost its name |
| [lead15](lead15-s3fs-omits-a-station.md) | s3fs left out a station that had a loss |
| [lead16](lead16-another-laptops-mirror.md) | Another laptop's mirror kept a rotated log twice |
| [lead17](lead17-removal-beside-a-restatement.md) | A removal beside a restatement made a whole history suspect |
| [lead18](lead18-sure-on-an-outcasts-word.md) | An archive stayed sure on the word of one that was forced out |
| [left1](left1-last-row-only-alerts.md) | A last row with no ending is lost at a truncation |
| [left2](left2-large-table-lost-in-waiting.md) | A table of over 1 MiB is lost while it waits |
| [left3](left3-rescue-from-a-folder-that-is-behind.md) | A rescue from a folder that is behind exits 0 |
| [left4](left4-rotation-between-two-connections.md) | An S3 client with several connections misses a rotated log |
| [left5](left5-page-of-one-key.md) | A page of one key lets another client miss a file |
| [left6](left6-dot-in-a-name-through-s3.md) | An S3 client's pattern misses a log with a dot in its name |
| [left7](left7-python-reader-ignores-a-write-off.md) | The Python reader ignores the write-off of an abandoned backlog |
| [left8](left8-fork-waits-for-the-allowance.md) | The repair of a fork's second side waits for the allowance |
| [left9](left9-logger-with-a-slow-clock.md) | A logger with a slow clock has every upload refused |
| [left10](left10-tar-of-files-that-are-being-written.md) | `put --tar` gives two new files one name |
| [left12](left12-copied-and-deleted-under-another-name.md) | A log that is copied and deleted is listed twice |
| [left13](left13-whole-copy-and-go-betweens.md) | A whole copy fetches nothing through a go-between |
| [left15](left15-history-sent-to-a-restarted-keeper.md) | A keeper that restarts has a gateway send its history again |
| [left16](left16-wiped-gateway-that-keeps-all.md) | A wiped gateway with `--keep all` stays in conflict |
| [left17](left17-forced-removal-takes-no-turn.md) | A plain removal counts on an archive that is being forced out |
| [left18](left18-sector-of-zeros-in-the-keys.md) | `verify` passes a sector of zeros after a lost index |
| [left19](left19-wal-deleted-before-a-restart.md) | A restart takes commits from a database whose log has gone |
| [left20](left20-follower-repeats-without-proof.md) | A follower repeats rows that the listing has once |
| [left21](left21-base-kept-once-on-a-full-card.md) | Damage to a base on a full card costs its deltas |
| [left22](left22-courier-confirms-no-delta.md) | A courier never confirms a delta whose base went earlier |
| [left23](left23-one-archives-word-on-a-base.md) | A delta is confirmed on one archive's word |
| [left24](left24-database-with-more-commits.md) | A database with more commits hides the one that it is copied over |
| [left25](left25-restored-founder-makes-a-second-mesh.md) | A restored founder makes a second mesh |
| [left26](left26-lost-log-is-not-saved-again.md) | A watched log that every archive lost is not saved again |
| [left27](left27-corrected-log-is-listed-twice.md) | A log with one corrected row is listed twice |
| [well1](well1-courier-never-mends-a-watched-file.md) | A courier never mends a watched file whose base is lost |
| [well2](well2-dark-archive-hides-a-last-copy.md) | One dark archive keeps a laptop from sending its last copy |
| [well3](well3-only-a-keeper-takes-a-last-copy.md) | Under shares, only a keeper takes a last copy |
| [well4](well4-retracted-part-is-saved-again.md) | A retracted part is saved again |
| [well5](well5-follower-repeats-a-log-that-is-saved-again.md) | A follower repeats a log that is saved again |
| [well6](well6-compressed-log-is-not-saved-again.md) | A compressed log is not saved again |
| [left28](left28-orphan-of-a-missing-file-is-forgotten.md) | An orphan whose file was leaving the folder was told of only once |
| [left29](left29-sync-blames-the-budget.md) | A `sync` blamed a budget that there was not |
| [loss1](loss1-held-orphan.md) | `--watch-delete` deleted an orphan that had been held |
| [loss2](loss2-orphan-left-before-the-sync.md) | `sync` exited 0 beside an orphan that had left before it began |
| [loss3](loss3-database-parted-from-its-wal.md) | A restart took commits from a database that had left its `-wal` |
| [loss4](loss4-waiting-file-dropped.md) | A large file that awaited its turn was dropped |
| [loss5](loss5-rotated-orphan.md) | `--watch-delete` deleted an orphan that had been rotated |
| [loss6](loss6-like-ends-take-a-name.md) | A later file with the same end took a confirmed file's name away |
| [loss7](loss7-like-ends-renamed-for-ever.md) | Two files with like ends were renamed for ever |
| [loss8](loss8-file-named-like-a-side-file.md) | A plain file that was named like a side file was never saved |
| [loss9](loss9-no-room-for-a-second-copy.md) | A small change to a large unsent file was refused |
| [loss10](loss10-deleted-though-lost.md) | `watch-delete` deleted the last copy of a file known to be lost |
| [loss11](loss11-live-logs-saved-again.md) | Unrelated rot had `watch-delete` save live logs again |
| [oper1](oper1-receipts-of-a-retired-archive.md) | A courier's visits stopped once an archive was retired |
| [oper2](oper2-slow-clock-ended-no-data.md) | A boot with a slow clock ended `no_data` |
| [oper3](oper3-restatement-keeps-the-thief.md) | `recover restate --without STATION` kept the stolen replacement |
| [oper4](oper4-sync-on-a-spent-budget.md) | `sync` never ended on a spent budget |
| [oper5](oper5-slow-clock-renewed-the-budget.md) | Each boot with a slow clock renewed the budget |
| [oper6](oper6-last-archive-with-an-address.md) | `remove` took the last archive with an address |
| [oper7](oper7-budget-on-an-archive.md) | An archive's monthly budget bounded nothing |
| [oper8](oper8-sync-within-on-receive.md) | A `sync` within `on-receive` blocked every sync |
| [oper9](oper9-second-rescue-spoils-the-first.md) | A second rescue spoilt the first |
| [oper10](oper10-other-version-not-passed-on.md) | A laptop never heard of `other_version` |
| [oper11](oper11-list-in-one-string.md) | A list of patterns in one string matched nothing |
| [oper12](oper12-phrase-saved-on-windows.md) | A phrase or a ticket that Windows had saved was called wrong |
| [oper13](oper13-retiring-strands-unsent-files.md) | Retiring a gateway stranded its unsent files in silence |
| [oper14](oper14-rate-limit-of-zero.md) | `rate-limit = 0` stopped a gateway with no alert |
| [oper15](oper15-up-to-ignored-sent-files.md) | `export --up-to` ignored sent files |
| [ops1](ops1-rotation-brings-back-retracted-rows.md) | A rotation on a replaced gateway brought retracted rows back |
| [ops2](ops2-edit-brings-back-retracted-rows.md) | A logger's edit brought retracted rows back |
| [ops3](ops3-one-lost-row-hides-a-history.md) | One rotten row hid all of a log's earlier rows |
| [ops4](ops4-rescue-drops-a-whole-log.md) | One bad bit costs a rescue a whole log |
| [ops5](ops5-python-reader-misses-announced-data.md) | The Python reader exits 0 without announced data |
| [ops6](ops6-log-begun-again-during-an-upgrade.md) | A log that was begun again during an upgrade lost or repeated rows |
| [ops7](ops7-python-reader-and-a-merged-heir.md) | The Python reader wrote a merged log twice |
| [ops8](ops8-healed-archive-called-damaged.md) | `recover read` called a healed archive damaged |
| [ops9](ops9-dry-days-vanish.md) | Twelve dry days vanished when a gateway was replaced |
| [ops10](ops10-renamed-log-behind-a-camera.md) | A replaced gateway beside a camera listed a renamed log twice |
| [ops12](ops12-retract-hides-nothing.md) | `retract` succeeded and hid nothing |
| [ops13](ops13-verify-skips-files.md) | `verify` skipped several kinds of file |
| [port3](port3-spooled-rows-twice.md) | Files of one row stayed listed after a merge |
| [port4](port4-compressed-export-is-stale.md) | A compressed file read as the one before |
| [port5](port5-compressed-twin-never-saved.md) | One gauge's compressed file passed for another's copy |
| [port6](port6-merge-hides-equals.md) | One merge hid every equal file |
| [port7](port7-ways-to-merge.md) | Common ways of merging listed a day twice |
| [port10](port10-later-equal-takes-a-name.md) | A deleted table was taken to have moved to a later equal |
| [port11](port11-uploaded-wal-spoils-the-database.md) | An uploaded `-wal` spoilt the next database |
| [port12](port12-tar-cut-short.md) | A tar of text was cut at its last line |
| [port13](port13-padded-state-never-saved.md) | A file of state that was padded with zeros was never saved |
| [port17](port17-rows-lost-in-waiting.md) | A table was lost in silence while it awaited its turn |
| [port18](port18-unfinished-for-good.md) | A log that was emptied between two large parts was refused for good |
| [port19](port19-merged-while-it-waits.md) | A table that is merged while it waits is listed twice |
| [port1](port1-glob-then-pandas.md) | pandas and DuckDB missed a log that was rotated after a `glob` |
| [port2](port2-merged-between-two-reads.md) | Python gave a day twice if it was merged between two reads |
| [port8](port8-moved-mirror.md) | A mirror that was moved kept a renamed log twice |
| [port9](port9-slow-reply-ends-a-lease.md) | An S3 query failed if one file took over ten seconds |
| [port14](port14-short-rotated-copy.md) | A rotated copy stayed short if its last rows came late |
| [port15](port15-copy-with-a-gap.md) | A copy with a gap stayed beside the renamed log |
| [port16](port16-unpin-erases-another-pin.md) | `unpin` of a live log erased an earlier file that had its own pin |
| [record1](record1-log-merged-during-a-read.md) | `get -r` dropped a log that was merged during the read |
| [record3](record3-sync-gives-up-beside-one-dark-archive.md) | With `copies 3`, `sync` said that too few archives were in reach, though seven of eight answered |
| [record6](record6-head-across-keepers.md) | New keepers stop followers, `--arrived-since` and the librarian |
| [record7](record7-rows-twice-after-a-merge.md) | After a merge and a `sync`, a day's rows were listed twice |
| [record8](record8-log-beside-its-gz-after-a-short-run.md) | A log and its `.gz` were both listed after a short run |
| [reef2](dead-archive-could-not-be-removed.md) | The dead one of three archives could not be removed without force |
| [rows1](rows1-declared-name-lists-old-versions.md) | An upgrade listed each version of a declared name |
| [rows2](rows2-each-backup-listed.md) | Each backup of a database stayed listed |
| [rows3](rows3-vacuum-lists-twice.md) | A `VACUUM` listed a database twice |
| [rows4](rows4-merge-beside-sixteen-logs.md) | A merge beside sixteen live logs was missed |
| [rows5](rows5-copied-and-deleted.md) | A log that was put away with `cp` and `rm` was served twice |
| [rows6](rows6-restored-card-doubles-a-database.md) | A restored card listed a database twice |
| [rows7](rows7-interrupted-mirror.md) | An interrupted `get -r` kept a merged log twice |
| [rows8](rows8-follower-drops-rows-after-a-reboot.md) | A follower dropped the rows of a logger whose clock began again |
| [rows9](rows9-mirror-keeps-merged-days.md) | A mirror kept the days that an earlier release had merged |
| [rows10](rows10-daily-database-hidden.md) | A day's database hid the last day's |
| [rows11](rows11-clock-gone-back.md) | A log that only grew was a conflict after its clock went back |
| [rows12](rows12-dry-days-vanish.md) | Dry days vanished into an old file |
| [rows13](rows13-delaycompress-doubles-dry-days.md) | `delaycompress` doubled dry days |
| [rows14](rows14-hard-link-doubles-a-log.md) | A log with a second hard link was listed twice |
| [rows15](rows15-dated-header.md) | A header with two dates passed for a shared row |
| [rows16](rows16-earlier-laptop-loses-pictures.md) | An earlier laptop left out an upgraded gateway's pictures |
| [rows17](rows17-undated-log-between-cards.md) | An undated log that was rotated between two cards was served twice |
| [share1](share1-rewrap-ends-unproved.md) | "0 to rewrap" while a station has been rewrapped nowhere |
| [share2](share2-rescue-takes-a-fork-for-the-tip.md) | `recover read` writes an old version and exits 0 |
| [share3](share3-run-announced-in-pieces.md) | `sync` exits 3 for ever in a healthy mesh with shares |
| [share4](share4-whole-copy-lacks-a-station.md) | A laptop with `--keep all` is `ready` without a station's data |
| [share5](share5-wiped-gateway-never-shown.md) | A wiped gateway's next version is a conflict for ever |
| [share6](share6-home-never-catches-up.md) | A new home server never catches up |
| [share7](share7-sleeping-home-keeps-seals.md) | A home server that slept through a rewrap keeps its old seals |
| [share8](share8-offline-remove-after-copies-all.md) | After `copies all`, an offline removal trusted nothing |
| [share9](share9-stand-in-and-the-allowance.md) | A file within its allowance waited for a dark keeper |
| [share10](share10-import-and-the-allowance.md) | An archive that was no keeper refused a courier's file |
| [share11](share11-welcome-waits-in-vain.md) | A gateway with a new card sends nothing for minutes |
| [share12](share12-recover-keys-misses-homes.md) | `recover keys` misses what only home servers hold |
| [share13](share13-no-orders-from-a-full-archive.md) | An idle gateway takes no order from a full archive |
| [spec1](spec1-rot-in-a-real-bucket.md) | Rot in a real bucket is never mended, and stops the scrub |
| [spec2](spec2-dead-address-of-a-name.md) | One dead address of a name stops all sending |
| [spec3](spec3-several-logs-in-one-gzip.md) | Several logs in one gzip were spliced |
| [spec4](spec4-bind-mounted-database.md) | A bind-mounted database was saved without its log |
| [spec5](spec5-old-log-spoils-the-next.md) | An old `-wal` spoilt the next database |
| [spec6](spec6-one-long-chunk.md) | An upload in one chunk was held whole in memory |
| [spec7](spec7-slow-clock-refuses-uploads.md) | A gateway with a slow clock refused every upload |
| [spec9](spec9-saved-in-mid-commit.md) | A database that left with its journal was saved in mid-commit |
| [spec10](spec10-packed-archive-never-saved.md) | The packed archive of an overwritten name was never saved |
| [spec11](spec11-service-needed-the-roster-file.md) | The service did not start without `identity/roster` |
| [spec12](spec12-bucket-loses-its-landmark.md) | A bucket that loses its landmark is down for ever |
| [spec13](spec13-csv-taken-for-tob.md) | A CSV that began with `"TOB` was cut in mid-row |
| [stress1](stress1-wait-outlives-a-removal.md) | `sync` hung if its gateway was removed before the announcement |
| [stress2](stress2-storm-ends-the-wait.md) | In a storm, `sync` said that too few archives were in reach |
| [stress3](stress3-no-file-descriptors.md) | A moment without file descriptors stopped a node for good |
| [stress4](stress4-large-folder.md) | Memory grows with the watched folder |
| [stress5](stress5-blind-after-a-restart.md) | Live logs went unwatched after a restart |
| [stress6](stress6-honest-retractions-flood-the-roster.md) | Two honest retractions flooded the roster |
| [stress7](stress7-one-broken-link.md) | `sync` exited with 3 beside one broken link between archives |
| [stress8](stress8-key-and-its-spare.md) | One bad bit in a key stopped every start, though its spare was intact |
| [stress9](stress9-homes-count-for-nothing.md) | After a power cut, no gateway drained with a third of the archives dark |
| [stress10](stress10-proofs-pile-up.md) | A gateway's memory grew with the backlog that it drained |
| [tide1](tide1-removes-at-once.md) | Removals that ran at once took every copy |
| [tide2](tide2-delta-beside-dark-holders.md) | Under shares, a delta is given up while its base's holders are dark |
| [tide3](tide3-base-on-the-wrong-side.md) | A fork's other side passed for a delta's base |
| [tide4](tide4-pattern-follows-its-base.md) | A file listed in `priority-normal` waited behind its last version |
| [tide5](tide5-import-confirms-too-soon.md) | `import` succeeded before its objects were announced |
| [tide6](tide6-split-passes-for-a-loss.md) | A split passed for a loss, and its cure confirmed the write |
| [tide7](tide7-old-card-ends-a-doubt.md) | An old card ended the doubt of a forced removal |
| [tide8](tide8-laptop-keeps-the-last-copy.md) | A laptop never sent its own file again |
| [tide9](tide9-history-sent-again.md) | An outage had a gateway send its history again |
| [tide10](tide10-uploads-pass-the-room.md) | Uploads at once took an archive past its room |
| [tide11](tide11-two-admins-retire-archives.md) | Two admins each counted on the archive that the other removed |
| [tide12](tide12-retired-beside-unsent-files.md) | A gateway was retired beside unsent files |
| [tide13](tide13-stretch-on-two-homes.md) | Writes on two home servers were never announced |
| [user1](user1-trust-before-drops-a-zone.md) | `--trust-before` dropped a time zone |
| [user2](user2-second-remove-hits-the-replacement.md) | The advice to run `remove NAME` again removed the replacement |
| [user3](user3-put-saves-the-keys.md) | `put` of a home folder published the machine's keys |
| [user4](user4-cure-for-a-copied-card.md) | The cure for a copied card deleted held-back files |
| [user5](user5-other-copy-ended-cloned.md) | One copy's sync ended the other's `cloned` |
| [user6](user6-theft-alerts-reach-no-archive.md) | No archive told of an unanswered theft |
| [user7](user7-braces-match-nothing.md) | A pattern with braces in a setting matched nothing |
| [user8](user8-folder-declares-nothing.md) | `watch-logs = ["daily"]` declared nothing |
| [user9](user9-flapping-station-hid-an-alert.md) | One station's alert was never told while another's came and went |
| [user10](user10-deaf-to-ipv6.md) | An archive with a host's name listens only on IPv4 |
| [user11](user11-ticket-in-a-mail.md) | No ticket survived a mail's body |
| [user12](user12-passphrase-with-a-bom.md) | A byte order mark became part of a passphrase |
| [user13](user13-time-before-1970.md) | A time before 1970 became the present |
| [user14](user14-unread-log-stops-saving.md) | A log that nobody read stopped all saving |
| [user15](user15-two-requests-with-one-key.md) | Two requests with one key became one station |
| [user16](user16-old-log-after-put.md) | `get -r` laid an old `-wal` over a database that was put |
| [user17](user17-duckdb-log.md) | A DuckDB database had rows twice in a mirror |
| [user18](user18-cure-for-a-failing-card.md) | The cure for a failing card threw away intact files |
| [user19](user19-write-off-blamed-the-archives.md) | `write-off` on a gateway blamed the archives |
| [user20](user20-suspect-version-cannot-be-retracted.md) | The handbook's step for a thief's rows never ended |
| [user21](user21-replacement-hides-a-suspect-log.md) | A replacement's log hid a suspect one in silence |
| [user22](user22-remove-of-a-replaced-station.md) | `remove STATION` removed a long-dead gateway again, and left the thief in |
| [user23](user23-sync-interval-of-zero.md) | `sync-interval = 0` synced without a pause |
| [W212](W212-copies-of-copies.md) | A follower repeated the rows of restored cards |
| [back1](back1-retracted-rows-in-a-copy.md) | Retracted rows come back in a copy |
| [back2](back2-large-file-cut-short.md) | A rescue writes nothing of a large file that is cut short |
| [weir1](weir1-one-reading-hidden.md) | A file of one reading was taken to be merged into another gauge's log |
| [weir2](weir2-like-table-hides-a-day.md) | One like table hid a day's database |
| [weir3](weir3-state-database-floods.md) | A database of latest values was listed at each commit |
| [weir4](weir4-linked-report-never-saved.md) | A second link to a text file was never saved |
| [weir5](weir5-renamed-table.md) | A renamed table listed its database twice |
| [weir6](weir6-write-off-lets-a-lost-log-go.md) | A `write-off` let `watch-delete` delete the only copy of a log |
| [weir7](weir7-compressed-twice.md) | A log that was compressed a second time was listed twice |
| [weir8](weir8-log-vanishes-into-a-twin.md) | A deleted log vanished into another gauge's equal table |
| [wire1](wire1-days-that-share-a-row.md) | Days that shared their midnight row hid each other |
| [wire2](wire2-hourly-table-taken-for-state.md) | An hourly table was taken for state, if its times had no colon |
| [wire3](wire3-header-in-another-alphabet.md) | A header in another alphabet was taken for a row |
| [wire4](wire4-two-keys-one-name.md) | S3 gave two keys one name |
| [wire5](wire5-tar-drops-hard-links.md) | `put --tar` dropped hard links and exited with 0 |
| [wire6](wire6-case-beyond-ascii.md) | Case mattered in patterns beyond ASCII |
| [wire7](wire7-exact-name-hides-a-station.md) | `tail '*/level'` left out a station |
| [wire8](wire8-packed-and-then-emptied.md) | A log that was compressed, and emptied some seconds later, was listed twice in silence |
| [wire9](wire9-saved-again-by-a-spreadsheet.md) | A log that a spreadsheet saved again was listed twice in silence |
| [wire10](wire10-log-that-grows-before-its-closing-line.md) | A GPX, XML or JSON log was wrong under every setting |
| [wire11](wire11-wide-binary-table.md) | A binary log with a long header was hidden by the next |
| [wire12](wire12-relative-passphrase-file.md) | Python could not use a relative passphrase file |
| [wire13](wire13-example-cuts-rows.md) | `rows_to_sqlite.py` cut rows short |
| [wire14](wire14-return-in-a-key.md) | A key with a carriage return was listed as another |
| [wire15](wire15-upload-under-a-stuck-clock.md) | rclone kept an old upload under a stuck clock |
| [wire16](wire16-broken-uploads-stop-all.md) | 256 broken uploads stopped all others for a day |
| [wire17](wire17-resumed-upload.md) | A resumed upload replaced a file with its end |
| [wire18](wire18-dot-in-a-name.md) | The pattern for a rotating log missed one with a dot in its name |
| [wire19](wire19-last-row-of-a-file-that-leaves.md) | A last row with no ending was lost when its file left |
| [wire20](wire20-all-rows-in-memory.md) | `tail` held every file's rows in memory at once |
| [wire21](wire21-long-put-hides-a-log.md) | A long `put` hid a watched log |
| [wire22](wire22-edit-that-keeps-the-time.md) | `get -r` kept a copy that was edited with its time kept |
| [wire23](wire23-put-of-a-dot.md) | `put card/.` named files unlike `cp` |
| [wire24](wire24-merged-rows-repeated.md) | A follower repeated a day's rows when they were merged |
| [wire25](wire25-utf16-merge.md) | A UTF-16 log that was added to another was listed twice |
| [wire26](wire26-copy-and-truncate-of-named-rows.md) | A rotation by copying doubled a log whose rows begin with a word |
| [wire27](wire27-database-moved-out-while-off.md) | A database that was moved out while the gateway was off was hidden |
| [wire28](wire28-utf16-log-cut-in-mid-character.md) | A trimmed UTF-16 log was cut in mid-character |
| [yard1](yard1-thief-removes-its-own-gateway.md) | A gateway that a thief admitted and removed again stayed trusted |
| [yard2](yard2-restatement-trusts-in-silence.md) | A restatement trusted a stolen gateway in silence |
| [yard3](yard3-couriers-backlog-stranded.md) | Retiring a courier's gateway stranded its backlog |
| [yard4](yard4-leaving-admin-makes-conflicts.md) | An admin who left put a replaced station in conflict |
| [yard5](yard5-laptop-retires-itself.md) | A laptop that retired itself made its files suspect |
| [yard6](yard6-rescue-after-a-write-off.md) | `recover read` called every archive incomplete after a write-off |
| [yard7](yard7-retired-gateway-exports-unchecked.md) | A retired gateway exported to a removed laptop |
| [yard8](yard8-removal-unheard.md) | `removal_unheard` ignored couriers and restarts |
| [yard9](yard9-export-with-the-node-stopped.md) | `export` left new rows behind if the node had stopped |
| [yard10](yard10-proxy-with-a-login.md) | A proxy with a login was accepted, and its password logged |
| [yard11](yard11-restart-forgets-a-backlog.md) | Restarted archives let a gateway retire with held-back files |
| [K49](K49-one-loss-stops-every-listing.md) | One gateway's loss stops listings of the whole mesh |
| [reef4](reef4-rescue-after-archives-were-put-out.md) | A rescue was silent about archives that were put out |
| [quay3](quay3-mirror-keeps-a-compressed-copy.md) | A mirror kept each compressed copy that had left the listing |
| [quay4](quay4-compressed-bytes-as-rows.md) | `tail` printed small compressed files as rows |
| [quay5](quay5-python-reader-writes-a-staged-log-twice.md) | The Python reader wrote a staged log twice |
| [quay11](quay11-rotation-after-the-first-opening.md) | Python missed a log that was rotated after its first opening |
| [K50](K50-ls-is-slow-after-a-wipe.md) | `ls` is slow for good after a wipe |
| [lock1, lock2](lock1-lock2-compressed-files-and-their-order.md) | A follower lost or repeated the rows of compressed files |
| [lock3](lock3-original-of-a-retracted-copy.md) | S3 refused the original of a retracted copy |
| [lock4](lock4-each-read-fetches-retracted-pictures.md) | Each read fetched every retracted picture |
| [lock5](lock5-retracted-upload-is-no-source.md) | The rows of a retracted upload come back in a copy |
| [lock6](lock6-backup-of-a-log-with-a-retracted-part.md) | A follower printed a whole backup of a log with a retracted part |
| [lock7](lock7-compressed-log-that-begins-alike.md) | A follower leaves out a compressed log that begins as another does |
| [lock8](lock8-settled-half-row-and-a-rename.md) | S3 refused a settled half row again at each rename |
| [lock9](lock9-listing-for-each-compressed-log.md) | A follower stood still over many compressed logs |
| [lock10](lock10-refused-at-each-poll.md) | Python refused a log at each poll after a merge |
| [lock11](lock11-new-file-waits-for-a-retracted-part.md) | A new file waited for an old retracted part |
| [lock12](lock12-compressed-log-with-a-passing-name.md) | A follower misses a compressed log that had a passing name |
| [lock13](lock13-bundle-of-undated-logs.md) | A follower printed a bundle of undated logs again |
| [K10](K10-write-on-the-small-side.md) | Readers miss a replicated write on the small side of a split |
| [K54](K54-two-failures-under-wine.md) | Two failures under wine |
| [K90](K90-swapped-ticket.md) | Whoever swaps a ticket or a request gets the data |
| [K33](K33-backdated-removal.md) | A removed admin backdates a removal |
| [K34](K34-thiefs-archives-sign.md) | A thief's archives sign for a write |
| [K35](K35-thiefs-gateway-is-a-station.md) | A thief's gateway is read as a station |
| [K47](K47-junk-records-stay.md) | A thief's junk records stay for good |
| [K30](K30-one-archive-hides-a-removal.md) | One archive keeps a removal from a gateway |
| [K39](K39-guest-beside-slow-clocks.md) | A guest reads past its expiry beside slow clocks |
| [K61](K61-honest-file-in-a-thiefs-batch.md) | An honest file shares a thief's batch |
| [K65](K65-trust-before-and-late-data.md) | `--trust-before` refuses honest data that came late |
| [K66](K66-thief-ends-an-admins-decisions.md) | A thief ends an honest admin's decisions |
| [K57](K57-lost-restatement.md) | A lost restatement stops a gateway |
| [K60](K60-conflict-outlasts-a-write.md) | A conflict outlasts the next write |
| [K27](K27-order-under-the-floor.md) | A restored laptop's order counts as ended |
| [K70](K70-envelopes-beyond-their-room.md) | Honest envelopes beyond their room do not spread |
| [dyke1](dyke1-log-compressed-during-an-upgrade.md) | A log that is compressed during an upgrade loses rows |
| [T48](T48-old-card-repeats-an-order.md) | A card that is put back carries out an order again |
| [bank1](bank1-database-unread-while-it-waits.md) | A database was not read while its snapshot waited |
| [bank2](bank2-latest-values-listed-at-each-commit.md) | A long table of latest values is listed at each commit |
| [bank3](bank3-rows-with-new-ids-listed-at-each-commit.md) | Rows that get new ids are listed at each commit |
| [bank4](bank4-waiting-snapshot-is-dropped.md) | A waiting snapshot was dropped when its database was made again |
| [bank5](bank5-database-that-was-only-read.md) | A database that was only read waited for ever |
| [bank6](bank6-copy-that-keeps-its-time.md) | A copy that keeps its time is listed twice |
| [bank7](bank7-rows-behind-a-half-packed-piece.md) | Rows behind a half-packed piece are lost in silence |
| [bank8](bank8-two-new-databases-swap-cursors.md) | Two new databases swap cursors for ever |
| [bank9](bank9-column-sums-collide.md) | Days with other record numbers pass for the same |
| [bank10](bank10-fourth-table-is-emptied.md) | A fourth table of readings is emptied in silence |
| [crowd1](crowd1-copied-in-a-crowded-folder.md) | What the loggers' model finds in a crowded folder |
| [fresh9](fresh9-announced-file-taken-for-unsent.md) | A retirement took an announced file for unsent |
| [fresh10](fresh10-memory-test-counts-code.md) | A test of memory failed by the size of the debug build's code |
| [pool1](pool1-newcomer-that-has-just-gone.md) | Trying out two newcomers stops a mesh of three |
| [pool2](pool2-power-cut-beside-a-spare.md) | A power cut beside a spare that has never run stops a mesh |
| [pool4](pool4-newcomer-just-after-a-death.md) | A newcomer that starts just after a death stops reads |
| [quay1](quay1-database-keyed-by-time.md) | A database that is keyed by time hid the day before |
| [quay2](quay2-emptied-table.md) | A table of readings that was emptied left the listing |
| [quay6](quay6-staged-log-then-compressed.md) | A log that is put aside, and copied after the next has begun, is listed twice |
| [quay7](quay7-log-of-a-subfolder.md) | A log in a subfolder that is copied under its own name is listed twice |
| [quay8](quay8-merge-by-way-of-a-new-file.md) | A day that was merged by way of a new file was listed twice |
| [quay9](quay9-dry-day-hidden-by-its-twin.md) | One gauge's dry day was hidden by another's |
| [quay10](quay10-two-gauges-swap-cursors.md) | Two gauges' dry days were never saved |
| [quay12](quay12-dry-day-in-anothers-log.md) | A dry day vanished into another gauge's long log |
| [quay13](quay13-open-database-hides-each-batch.md) | An open database hid each day's rows in silence |
| [quay14](quay14-log-taken-for-a-picture.md) | A log whose first line is `P4` was taken for a picture |
| [quay15](quay15-stray-journal.md) | A stray journal keeps other databases from being saved |
| [quay16](quay16-restart-between-merge-and-emptying.md) | A day is listed twice if a restart comes between its merge and its emptying |
| [reef1](reef1-called-off-removal-lands.md) | A removal that was called off landed later |
| [reef3](reef3-removed-before-the-dead-archives.md) | A gateway that was removed before its dead archives read old in silence |
| [reef5](reef5-old-answer-spares-a-later-theft.md) | An old answer spared the question of a later theft |
| [reef6](reef6-laptop-retired-beside-unsent-files.md) | A laptop was retired beside its unsent files |
| [reef7](reef7-keep-deeds-distrusts-a-replacement.md) | `--keep-deeds` made a retired replacement suspect |
| [reef8](reef8-doubt-ends-with-its-author.md) | The doubt of a forced removal ended with its author |
| [reef9](reef9-answer-removes-kept-laptops.md) | Answering for a theft removed the laptops that a restatement had kept |
| [reef10](reef10-answer-takes-trust-away.md) | Answering for a theft took all trust away |
| [reef11](reef11-retired-replacement-turns-suspect.md) | `--not-stolen` trusted nothing of an honest replacement |
| [sluice1](sluice1-finished-removal-blocks-others.md) | A finished removal blocked others once its archive was back |
| [sluice2](sluice2-slow-archive-ends-an-order.md) | One slow archive ends an order at once |
| [sluice3](sluice3-cancellation-stays-on-its-laptop.md) | A cancellation for a removed gateway never leaves its laptop |
| [sluice4](sluice4-expired-order-comes-back.md) | An order whose time was up came back into force |
| [sluice5](sluice5-advice-goes-in-circles.md) | The advice for a removal in doubt went in circles |
| [sluice6](sluice6-forced-retirement-of-a-replacement.md) | `--not-stolen --force` trusts nothing of an honest replacement |
| [spec8](spec8-cold-store-ignores-the-proxy.md) | The cold store ignores the proxy and the rate limit |
| [pool5](pool5-bad-sector-under-the-shelf.md) | A bad sector under the watcher's index is read again at every look |
| [brook1](brook1-days-readings-pass-for-state.md) | A day's readings pass for a table of latest values |
| [brook3](brook3-merged-and-then-renamed.md) | A day that is merged and then renamed is listed twice |
| [brook5](brook5-copied-databases-swap-cursors.md) | Two databases on a copied card swap cursors |
| [brook6](brook6-new-database-takes-anothers-cursor.md) | A new database takes another's cursor |
| [brook7](brook7-false-alert-for-a-copied-log.md) | A false alert for rows that a copy has |
| [brook11](brook11-row-in-two-gzip-members.md) | A follower splits a row between two gzip members |
| [brook13](brook13-follower-repeats-an-images-rows.md) | A follower repeats an image's unsent rows |
| [brook2](brook2-short-log-stands-for-a-whole-day.md) | A short log stands for a whole compressed day |
| [brook4](brook4-follower-repeats-the-year.md) | A follower repeats the year at a merge by way of a new file |
| [brook8](brook8-odd-name-loses-the-seam.md) | A listing beside an odd name misses a moved file |
| [brook9](brook9-odd-name-hides-former-names.md) | An odd name hides the versions of renamed names |
| [fleet1](fleet1-one-object-comes-late.md) | An archive went without one object for nine minutes |
| [brook10](brook10-dry-day-passes-for-a-move.md) | One gauge's dry day passes for another's, moved |
| [brook12](brook12-half-row-that-grows.md) | Half a row loses its warning as it grows |
| [brook15](brook15-edited-while-it-waits.md) | A log that is edited while it waits is listed twice |
| [brook16](brook16-copied-database-with-a-reader.md) | A database that is put away by copying is listed twice |
| [brook17](brook17-next-log-is-lost-meanwhile.md) | The next log is lost while the last one's copy is packed |
| [brook18](brook18-merge-that-is-copied-back.md) | A merge that is copied back is listed twice |
| [long1](long1-eight-seeds-of-the-long-run.md) | Eight seeds of the loggers' model fail |
| [long2](long2-six-more-seeds.md) | Six more seeds of the loggers' model failed |
| [long3](long3-two-more-seeds.md) | Two more seeds of the loggers' model failed |
| [long4](long4-branches-of-one-era.md) | Further seeds of the loggers' model fail |
| [long5](long5-five-of-twenty-thousand.md) | Five of 20,000 new seeds of the loggers' model fail |
| [last4](last4-laptops-keep-another-digest.md) | Running laptops kept another digest than the archives |
| [last5](last5-told-that-every-archive-lost-data.md) | A gateway was told that every archive had lost its data |
| [fleet2](fleet2-warning-names-an-unlisted-file.md) | A warning names a file that is not listed |
| [mead1](mead1-death-just-after-newcomers-are-ready.md) | A death just after newcomers are ready stops confirmations |
| [moat1](moat1-slow-archive-and-stale-clock.md) | A slow archive and a stale clock end an order |
| [moat2](moat2-cancellation-is-not-copied-again.md) | A cancellation for a removed gateway is not copied again |
| [leat2](leat2-receipts-for-what-is-lost.md) | A courier carries receipts for what the archives have lost |
| [leat3](leat3-python-reader-after-a-removal.md) | The Python reader fails a whole archive after a removal |
| [sill1](sill1-write-off-saves-a-retracted-part-again.md) | Write off saves a retracted part again |
| [sill2](sill2-copied-database-with-a-commit-is-listed-twice.md) | Copied database with a commit is listed twice |
| [sill3](sill3-one-dry-day-stands-for-a-dry-week.md) | One dry day stands for a dry week |
| [sill4](sill4-orphan-that-is-moved-back.md) | Orphan that is moved back |
| [sill5](sill5-sync-fails-for-a-replaced-orphan.md) | Sync fails for a replaced orphan |
| [sill6](sill6-bad-sector-under-the-shelfs-records.md) | Bad sector under the shelfs records |
| [sill7](sill7-part-that-was-saved-again-cannot-be-retracted.md) | Part that was saved again cannot be retracted |
| [stress31](stress31-archives-hang-up.md) | Archives hung up on each other in a drain of photographs |
