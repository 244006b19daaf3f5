# The journal

One page for each decision that had rivals: the problem, the options with their numbers, what failed, and why
we chose. Pages say so where an option was argued and not measured, and their figures are as of the day they
were written. The designs that lost are in [experiments/](../experiments/README.md), and what was measured
before any of this is in [the research](research.md). [The bugs](#the-bugs) have a page each too.

## From a gateway to three archives

| | |
|---|---|
| [The second format](second-format.md) | Order without clocks, and what an attack on the design found |
| [Lives](lives.md) | Proving the order of versions, and which of forks, twins, eras and shifts still pay |
| [Positions](positions.md) | How an object gets its place in its producer's log |
| [Batch and page](batch-and-page.md) | What one signature covers, and when it is made |
| [A batch with a head](batch-head.md) | Proving a place in a log without the batch, and room for what comes next |
| [Logs of losses](logs-of-losses.md) | A loss as a signed batch, health as one register, and a write-off as a deed |
| [Saving a large file](saving-quickly.md) | A quicker search for columns, and three blocks at once. Both goals are missed |
| [Packing pictures](packing-pictures.md) | JPEGs a block at a time. Lepton and JPEG XL lost |
| [Packing binary records](binary-records.md) | TOB files and miniSEED as numbers |
| [A copy within reach](a-copy-within-reach.md) | Data that only archives which dial hold |
| [Only a reader's removal starts a rewrap](rewrap-only-for-readers.md) | Who may have had a generation |
| [A rewrap in year ten](rewrap-in-year-ten.md) | Lists in the index, laptops that share the work, and no key for each month |
| [Rewraps under shares](rewraps-under-shares.md) | Asking fellow holders, in the place of one tree of all rewraps |
| [Quick queries](quick-queries.md) | A librarian notes the times of rows, and small files are listed and unpacked side by side |
| [Rows are a query](rows.md) | A parser for loggers' text, a table in bounded memory, and a follower that remembers no row |
| [Guests](guests.md) | Who seals a station's seeds to a guest, which invitation counts, and what `du` adds up |
| [A rescue from several folders](rescue-from-several.md) | Merging folders, and saying what none of them has |
| [One protocol](one-protocol.md) | Why older programs are no longer served, and how a version can grow |
| [Batch size](batch-size.md) | When to cut a batch |
| [The first three copies](first-three-copies.md) | Who sends what to whom, before the receipts |
| [All the uplinks](all-the-uplinks.md) | A partner with room carries the third copy, and a crowded archive moves its gateways |
| [A connection that crawls](laggards.md) | A push that later ones overtake goes to another partner |
| [A region goes dark](a-region-goes-dark.md) | After a power cut the store says what has landed, and a `sync` watches its connection to the end |
| [Placing the first three copies](placing-first-copies.md) | Keepers, sites, a standby that is far away, and leaving a silent partner |
| [Failover](failover.md) | Leaving an archive that is slow or silent |
| [A cheaper failover](cheaper-failover.md) | Resuming any batch, TCP Fast Open, and what each rule buys |
| [A standby that watches](watching-standby.md) | A second connection that is told when the first archive stops, and what else was tried |
| [Bodies before the check](bodies-before-the-check.md) | Where `churn` lost its time, parking, and the wait that has to stay |
| [Where the time goes](where-the-time-goes.md) | Each step of four storms beside its limit, how busy the machines were, and why the last were last |
| [Confirming in one round](one-round.md) | Why receipts alone are unsafe, and a rule that holds in the model, with and without groups |
| [Sharing work among writes](sharing-among-writes.md) | One round, bundles, clerks and the tray; and why not groups, or receipts alone |
| [One failed archive, and twenty readers](one-failure.md) | A late write moves, an awaited batch gets a third live copy, and laptops share a window |
| [Real bytes, and what the narrow links allow](floors-with-real-bytes.md) | Storms of pictures and rows beside two peers, and three goals that are below the format's floor |
| [Earlier runs of the drain](earlier-runs.md) | Each release's figures |
| [What the fixes cost](cost-of-the-fixes.md) | The price of mending 400 bugs one by one |
| [What the bold fixes cost](cost-of-the-bold-fixes.md) | Two storms, before and after the first fixes since `3246982c` |
| [A head start](head-start.md) | Bodies during the handshake, what else a failover lost, and what the floor leaves out |
| [Jammed lines](jammed-lines.md) | How roll calls and further copies made the worst gateway worse |
| [The last seconds](last-seconds.md) | What the check at a start bounds, four small cures, and a window that lost |
| [Overload](overload.md) | Staying with an archive when all are busy |
| [Two at once](two-at-once.md) | Why a gateway uploads to one archive at a time |
| [The newest first](newest-first.md) | Overtaking a backlog without splitting the log |
| [Orders](orders.md) | What carries settings and files down to a gateway, its key for them, and a ranking that went round in a circle |
| [Upgrades from the office](upgrades.md) | A frozen protocol beside the engine, who judges a trial, and patches within 32 MiB |
| [Traces of deliveries](traces-of-deliveries.md) | How a new card knows that a late file must not overwrite a later one |
| [Orders and old disks](orders-and-old-disks.md) | Gaps under a floor, vouchers against a lying archive, a lapse that can be undone, and an import that reads all first |
| [Witnesses](witnesses.md) | Why neither a thief nor its archives can keep a removal from a gateway |
| [Long uploads](long-uploads.md) | Resuming a large object after an outage, or at another archive |
| [The last resort](last-resort.md) | When a gateway published on one archive's roster |
| [One collector of signatures](one-collector.md) | What five parts shared, and why the relay is left out |
| [Names under the passphrase](names-under-the-passphrase.md) | Encrypting the catalog and the pins, a page at a time |
| [Founding](founding.md) | `init` takes the first archives, and a newcomer is ready once it is on the list |
| [A check grows old](a-check-grows-old.md) | No page leaves more than 90 s after other archives signed their rosters |
| [Transport](transport.md) | TCP and TLS 1.3 with raw keys and a window of our own on radios, and not QUIC |
| [What the carrier bills](what-the-carrier-bills.md) | Headers and vain dials in the budget, paths that drop full packets, and long round trips |
| [A log for each priority](priorities.md) | Readings before photographs, with order still proved, and a reserve of the budget |
| [A card signs what it has not sent](what-a-card-signs.md) | Telling of a dead card's backlog with no subtraction, and retiring a gateway |
| [The held-back log has a chain of its own](held-back-chain.md) | Why a waiting video no longer keeps its day's readings open |
| [A log that another card may have cut back](shortened-on-another-card.md) | When the longer of two unordered logs may win in silence |
| [What a lone row costs the radio](lone-row.md) | A batch that follows the last, and two signatures for three receipts |
| [An archive's processor time](archive-processor.md) | Where one core's time goes, and what did not help |
| [Bulk and the kernel's cache](bulk-and-the-cache.md) | Hashing once, direct writes, and why longer gaps gain a live write nothing |
| [A scrub at the disk's speed](scrub-at-the-disks-speed.md) | Checking small batches with no lookup for each, and a pace that disks are rated for |
| [One signature for many statements](bundles.md) | What bundles gain a busy archive |
| [A gateway's processor time](gateway-processor.md) | Page faults cost more than hashing, so a few large blocks are used again |
| [Radio bytes](radio-bytes.md) | Every byte of an empty sync, and the packets that an upload can do without |
| [Announcements and roll calls](announcements.md) | How a quorum learns of a write, and how two books are compared |
| [Asking what is lost](asking-what-is-lost.md) | A producer's one question to the archives, the proof that answers it, and why darkness sends nothing again |
| [Confirming](confirming.md) | One answer to whether a write is confirmed, what is kept on the disk for it, and what exit 0 from `sync` means |
| [Handing the list of archives over](lists.md) | Who may vote, what a removed admin can do, and the first list |
| [Shares](shares.md) | Who keeps what, who repairs it, and what a thief or a liar can do about that |
| [A proof for one list](proof-for-one-list.md) | When an archive stays sure, and how a mesh keeps to one first list |
| [An alert that needs no cause](backstop.md) | Telling that work stands still, whatever stops it |
| [Every deadline](deadlines.md) | Whether each limit can cut a transfer short |
| [One check after every start](one-start-check.md) | Why a clean stop no longer counts, and whose findings are believed |
| [The roster at a start](start-check.md) | Three findings, and why the dials stay |
| [A visit on a narrow link](a-visit-on-a-narrow-link.md) | Every packet of one row after an outage, and five small cures |
| [A start without the wait](start-without-the-wait.md) | Seats and wills: who may say that an archive is gone, and why seniority and retirement alone fail |
| [Couriers](couriers.md) | A stick in place of the first hop |

## Keeping every copy

| | |
|---|---|
| [Reconciliation](reconciliation.md) | Finding what a peer has and we lack |
| [Spreading](spreading.md) | Getting each batch to the other archives |
| [Choosing archives](choosing-archives.md) | Measuring a line with padding, and referring gateways to fast ones |
| [Thin lines](thin-lines.md) | Why home servers collapsed, and one budget for all connections |
| [First copies first](first-copies-first.md) | Further copies wait for uploads, one gauge for every rate, and each rule switched off |
| [One budget](one-budget.md) | Counting what the kernel has had acknowledged, and what each rule for load buys |
| [The scarcest first](scarcest-first.md) | Taking back a long request that keeps scarcer objects waiting |
| [The census](census.md) | Counting runs, on heartbeats that answer our own question |
| [What archives say](chatter.md) | Pledges as claims, and heartbeats that do not grow with the mesh |
| [The national storm](national-storm.md) | 10,000 gateways and 120 archives on separate machines, and what broke |
| [Waiting for receipts](waiting-for-receipts.md) | Roll calls that grew with the square of the archives, and live writes behind further copies |
| [Earlier runs of growth](earlier-growth.md) | The runs and forecasts that GROWTH.md no longer gives in full |
| [Lost to the others](lost-to-the-others.md) | Calling an archive dark on two facts, before its heartbeat runs out |
| [Lazy laptops](lazy-laptops.md) | Listing only the stations that are read, and all that had rested on listing everything |
| [Reading the whole fleet](the-whole-fleet.md) | The last row of 10,000 stations, the list of stations, and a librarian that appoints itself |
| [`get -r` of many small files](many-files.md) | Syncing copies in groups, and no listing for each file |
| [Skipping](skipping.md) | A catalog for one read, and when the rest of a log cannot matter |
| [Manifests and repacks](manifests.md) | A librarian that can only leave things out |
| [Listing since some time](since.md) | One rule for every laptop, and a librarian that notes where clocks went back |
| [Queries](queries.md) | Files that grow under a query, a relay for Python, and what is cached |
| [Lost, or only out of reach](lost-or-out-of-reach.md) | A read calls an object lost only once every archive has given its own list |
| [Listing ten thousand stations](listing-ten-thousand.md) | With shares, a listing waited for capsules four at a time |
| [What a bookmark owes](what-a-bookmark-owes.md) | Following files through moves, halves of rows and retractions, in any order |
| [Rows that are carried over](carried-rows.md) | When a follower may leave a row out, and the test that holds every client to the same rows |
| [Clients that believe](clients-that-believe.md) | Old ETags, seams between pages, and refusals that s3fs cannot pass over |
| [Following by the table](following-by-the-table.md) | `tail --follow` asks the table of `rows` what repeats, and only when a row's time is not new |
| [Following rows](following-rows.md) | `tail --follow` goes by the log, and archives note when things arrived |
| [Audits](audits.md) | Checking claims, scrubbing, and salvaging what rotted everywhere |
| [Long copies](long-copies.md) | An object that takes minutes to copy goes once, and a slow archive is not accused |
| [Storage](storage.md) | Segments are the truth, and the index is a hint |
| [The outbox's end](damaged-outbox-end.md) | Telling rot from a torn write, and other ways to lose what was confirmed |
| [Every deletion](deletions.md) | Each place that unlinks, truncates or overwrites data or a key, and its proof |
| [Cold store](cold-store.md) | Object storage under the store, where "not found" needs a witness |
| [Dead addresses](dead-addresses.md) | How an archive learns that nobody can dial it |

## Keys and members

| | |
|---|---|
| [Group keys](group-keys.md) | Generations in a grow-only roster, and not MLS |
| [The roster](roster.md) | Judging each record on its own past, cheaply |
| [Stubs](stubs.md) | Retirements, and a try at gateways that skip what cannot concern them |
| [Room for ten years](turnover.md) | Whole records that weigh what they take, and short forms for the radio |
| [An attack on retirements and stubs](attack-on-retirements.md) | How the finds were made, and what held |
| [Administration](administration.md) | What `remove` signs, and how the phrase gets back in |
| [Ending a theft](thefts.md) | Six holes around sound cryptography, and a search for the next |
| [One meaning for each word](one-meaning.md) | Names that have meant two machines, one parser for each kind of input, and keys in what is saved |
| [Removals of archives take turns](removals-take-turns.md) | How two admins keep from each counting on the archive that the other removes |
| [Limits that had no test](thieves-with-an-admins-keys.md) | What thieves and liars can still do, and what each fix would take |
| [Giving up the last copy or key](last-copies.md) | What a removal must prove, and what reads say after one that could not |
| [What is trusted after a theft](trust.md) | Cutoffs that rest on proof or stop, and deeds that end with their author |
| [Commands that have ended](ended-commands.md) | One check before every step of a call, fresh facts in one place, and asking about a theft after the removal |
| [The rewrap](rewrap.md) | Capsules and not keys, with the archives keeping the to-do list |
| [Live writes during a removal](live-writes-during-removal.md) | Dead connections, and a rewrap that held the lock |
| [Cryptography](cryptography.md) | Post-quantum sealing, shared among many objects |
| [Ciphers](ciphers.md) | AES-GCM or ChaCha20-Poly1305: the producer chooses |
| [Compression](compression.md) | Columns of numbers, unasked: half of what zstd makes. Context mixing lost |

## The running node

| | |
|---|---|
| [Waiting commands](waiting-commands.md) | A bound on the calls that a node serves, and one way to wait |
| [Threads and memory](threads-and-memory.md) | Four threads on a gateway, and where the bytes go |
| [The engine's lock](engine-lock.md) | Signatures are checked outside it, and a catch-up is paced |
| [Short of processors](short-of-processors.md) | Resting while ticks come late; what the newest first cost; what live writes wait for |
| [The engine's parts](engine-parts.md) | Each owns its state, and none waits for the disk |
| [The command line](command-line.md) | How a command reaches its node; the dashboard |
| [Alerts](alerts.md) | Raised where faults come from, and carried in a bit each |
| [Telling a person](telling.md) | What counts as data, what is usual, and why a storm is one message |
| [The catalog](catalog.md) | Derived, checksummed, and thrown away at the first doubt |
| [A real doubt exits 3](real-doubts.md) | One weight for each doubt, for commands, S3 and Python |
| [The reader on the roll call](certain-reads.md) | What a read fetches, what a missing run stops, and the real reader in the simulator |
| [A read waits only for what it needs](reads-wait-for-less.md) | Archives find ids, one record of silence, and a storm's log fetched in pieces |
| [An attack on the quicker reads](attack-on-quicker-reads.md) | What a tester tried against the shortcuts, what held, and two doubts that a read by id dropped |
| [Whole answers](whole-answers.md) | One test for every read: ask all but two archives, and stop only for what is known to be missing |
| [One answer](one-answer.md) | One function decides what a name reads as, and its doubts cannot be left behind |
| [Reading fast](reading-speed.md) | Shared queries, and a window that follows the link |
| [The reader's parts](reader-parts.md) | Private state; why a read does not just wait for the follower; long files, a page at a time |
| [Folders](folders.md) | Knowing that a copy is current, with no record beside it |
| [Pins](pins.md) | Reading with no link, and what a thief gains by it |
| [Deltas](deltas.md) | Sending only what changed: blocks' hashes that the file itself unlocks, and chains that merge by size |
| [Gathering rows](gathering.md) | Hold them at the end of the outbox, and replace them with one rename; for a minute if the link is up |
| [The watched folder](watched-folder.md) | A file is known by its bytes |
| [What the watcher gives up](what-the-watcher-gives-up.md) | Deleting only what is confirmed, side files of databases, and turns for large files |
| [What a sync waits for](sync-and-the-look.md) | When a look at the watched folder is over, and why a stand-in makes none |
| [The spool](the-spool.md) | A look moves its cursors in memory, and another thread packs |
| [Four rules](four-rules.md) | The guesses that the gateway no longer makes, and what stays |
| [One file, one number](one-file-one-key.md) | Nothing is joined; what tells a log from a file of state; following a file out of the folder |
| [What a label says of a name](displacing.md) | Two bits in every part; files aside; comparing bytes after a card is changed; the loggers' model test |
| [Retracted rows that return](returning-rows.md) | How a read finds retracted rows in later files, and why it does not cut them out |
| [Room for retractions](room-for-retractions.md) | How admins who cannot hear each other stay within the roster's bound |
| [Retract what is named](retract-what-is-named.md) | Why a delta is no longer hidden with its base, and what a version's id promises |
| [Folds and shared rows](folds-and-shared-rows.md) | Two alarms replace the listing's guesses |
| [Receipts cover bases](receipts-cover-bases.md) | Why only watched files get deltas, and how three signers answer for what those rest on |
| [Unchanged files](unchanged-files.md) | When a laptop's `put` may leave a file out, and why a tar stream may not repeat a name |
| [Orphans](orphans.md) | Deltas whose base is lost or retracted: how the gateway hears, and who sends the file again |
| [Safe deltas](safe-deltas.md) | Keeping a delta as safe as the whole file: second copies, and bases that are read back |
| [Leaving a listing](leaving-a-listing.md) | A word, a proof that has arrived, or a guess that warns |
| [A file is known by its records](records-not-bytes.md) | Hashes of rows, in place of inodes and counts of commits |
| [Each row once](each-row-once.md) | Old copies, short and trimmed logs, rows with no dates, merged and compressed files, a last row |
| [Several folders](several-folders.md) | One tree of names, and what is ignored |
| [Whole records](whole-records.md) | Where to cut a file, and a snapshot of SQLite that takes no lock |
| [Random marks](random-marks.md) | A catalog keeps nothing against which a guess can be checked |
| [By hand](by-hand.md) | Six crates, and why our own few lines stayed |
| [Limits](limits.md) | Bound what is outstanding and not how often; every limit against its busiest honest user |
| [Upgrades](upgrades.md) | Stopping a program that looks at no version; serving its gateways |

## Knowing that it works

| | |
|---|---|
| [The checks run in lanes](checks-in-lanes.md) | Why the tests run side by side, and what a busy machine does to them |
| [Tests that failed now and then](tests-that-fail-now-and-then.md) | Two bugs of the product, and four tests that rested on luck |
| [An attack on the mends of losses](attack-on-losses.md) | What a tester tried against them, what held, and the choices among its own mends |
| [A second reading, with protocol 5](second-reading-with-protocol-5.md) | Which changed tests had become weaker, and which proofs of no fix hold |
| [A second reading of the last changes](second-reading-of-the-last-changes.md) | Which tests became weaker, which proofs of no fix failed, and what became of each |
| [A second reading of rewraps and scrubs](second-reading-of-rewraps-and-scrubs.md) | Whether a seal is erased too soon, rot is missed, or a cancelled order is handed down |
| [The checker](checker.md) | How the lab knows that a promise held |
| [Noticing what got slower](regressions.md) | Two commits in turn, with more rounds only where something looks worse |
| [A flaky fault test](flaky-convergence.md) | Asking for a status kept it from being refreshed |
| [An attack on upgrades from the office](attack-on-upgrades.md) | What a tester found in the launcher and the rollouts, and what held |
| [An attack on seats](attack-on-seats.md) | How few seats let a start miss an announced removal, and what held |
| [Standing by, and diagnosing](standby-and-diagnosis.md) | Reaching a gateway whose proved program crashes, or that sends no data |
| [An attack on turnover, standbys and packed pictures](attack-on-turnover-and-standby.md) | What a tester tried, the five faults that were mended, and the one that was not |
| [Attacking it](attack.md) | What a stolen key, a stranger and a fuzzer found |
| [A third attack](third-attack.md) | Names that never resolve, and other things that outlasted a thief |
| [Links](links.md) | Slow by exactly as much as they are told; power cuts |
| [The simulator](simulation.md) | A seed replays a run; what 100,000 of them found |
| [Mutants](mutants.md) | Two thousand small changes to `seal`, `roster` and receipts, and which of them no test noticed |
| [Histories of a gateway](histories.md) | Every read by name against a model, and the wrong answers that it found |
| [When a refusal is a breach](judging-refusals.md) | The judges work out whom each asker could reach |
| [One fleet, and one judge](one-fleet-and-one-judge.md) | What four harnesses now share, and where each check of the older judge went |
| [Runs of the first recorded check](runs-of-the-first-recorded-check.md) | What that older judge saw, and how it was wrong |
| [The lab's reads and floors](lab-reads-and-floors.md) | What a certain read is, what the archives' lines allow, and two faults of the lab |
| [Every feature together](together.md) | One test of real nodes against one model, and how many known bugs it finds by itself |
| [A hunt on real processes](hunt.md) | What no test had drawn: rot of each small file, laptops that write, odd inputs, and the first release's folders |
| [An outside reader](outside-reader.md) | What someone with only FORMAT.md had to guess |
| [S3's other calls](s3-calls.md) | Metadata, copies and versions with no coordinator, and what is refused |
| [Other machines](platforms.md) | 32 bits, a 7 MB gateway, Windows, and what a 4 GiB object showed |
| [Runs of the checks](runs-of-the-checks.md) | What each run of the checks of the promises found, up to `090a275` |
| [The state of the tests](state-of-the-tests.md) | What the long and repeated runs have shown, and what they allow for |
| [The attacks on the fixes](attack-on-the-fixes.md) | What each attack found in the fixes after `3246982c`, and which kinds of fix bred regressions |
| [Playing the bugs](playing-the-bugs.md) | A script for every open bug, and why most of them count as races |
| [A shorter manual](shorter-manual.md) | What was left out of the users' pages, and what trying the recipes found |
| [The fine print](fine-print.md) | The exact bounds and rare cases that the manual no longer lists |
| [A second reading of changed tests](second-reading-of-tests.md) | Which older tests had been loosened, and what was put back |

## The bugs

One page for each bug that has been worked on since `313f794`: how it showed, its cause, the fix, its test, and what the fix cost. A page says so if a part is still open.
The open ones are in [the known issues](../docs/KNOWN-ISSUES.md).

### Data that is lost

| | |
|---|---|
| [L01](bug-L01-read-errors-delete-the-backlog.md) | A moment of read errors deletes a gateway's backlog |
| [L02](bug-L02-saves-under-a-dead-capsule.md) | One bad sector loses every later save |
| [L03](bug-L03-receipts-for-held-rows.md) | Receipts for held rows lose later saves |
| [L04](bug-L04-two-logs-with-one-number.md) | A kill in a log's first write deletes later saves |
| [L05](bug-L05-deleting-an-open-file.md) | `--watch-delete` deletes a file that is open |
| [L06](bug-L06-read-back-from-the-cache.md) | `--watch-delete` trusts the cache, and not the card |
| [L07](bug-L07-remove-retires-the-only-holders.md) | `remove` retired the only holders of replicated objects |
| [L08](bug-L08-generation-without-envelopes.md) | A generation that was minted offline spread without its envelopes |
| [L09](bug-L09-spare-copies.md) | Spare copies kept new readings off a card |
| [L10](bug-L10-end-of-a-file-never-saved.md) | A gateway that is often switched off never saves a file's end |
| [L11](bug-L11-cut-across-a-shift.md) | A cut in flight across a shift loses a save |
| [L12](bug-L12-backup-cut-the-bucket-short.md) | Checking a backup cut the live archive's segment short |
| [L13](bug-L13-first-release-deletes-the-backlog.md) | The first release deletes the backlog once its profile is back |
| [L14](bug-L14-receipt-on-a-garbage-rewrap.md) | Archives signed receipts for a backlog whose seal had been swapped for garbage |
| [L15](bug-L15-mended-without-a-seal.md) | What a restarted gateway sent again stayed at one copy, and not even the phrase opened it |
| [L16](bug-L16-edit-far-back.md) | An edit far back in a growing file is never saved |
| [L17](bug-L17-garbage-rewrap-erases-the-seal.md) | A stolen laptop's garbage rewrap erased the only good seal |
| [L18](bug-L18-four-suspects.md) | Four suspected losses |
| [L19](bug-L19-request-replaces-the-keys.md) | `request` replaces the keys of a machine that has lost only its profile |
| [L20](bug-L20-archives-data-under-a-producer.md) | An archive's data lost its seals under a gateway's identity |
| [L21](bug-L21-run-waits-behind-a-sync.md) | A `run` waited behind a `sync`, and saved nothing meanwhile |
| [L22](bug-L22-copies-in-a-dead-bucket.md) | `remove` counted copies in a bucket that was down |
| [L23](bug-L23-generation-after-a-full-disk.md) | A removal just after a full disk spread a generation with no envelopes |
| [L24](bug-L24-remove-beside-emptied-archives.md) | `remove` retired the last holder while two archives were empty |
| [L25](bug-L25-laptop-that-counts-no-copies.md) | A laptop with `--keep own` retired an archive without counting copies |
| [L26](bug-L26-remove-of-an-emptied-archive.md) | `remove` retired the last holder together with an emptied archive |
| [L27](bug-L27-remove-of-the-last-that-knows.md) | `remove` retired the last archive that knew of a file |
| [L28](bug-L28-offline-remove-of-the-last-holder.md) | A laptop with no link removed the last holder |
| [L29](bug-L29-bucket-that-gives-nothing-back.md) | A bucket that gave no data back passed for well |
| [L30](bug-L30-remove-after-the-founder-has-left.md) | Once their admitter was out, `remove` took three dark holders |
| [L31](bug-L31-request-deletes-the-spare-key.md) | `request` deleted the spare that was the only good copy of a key |
| [L32](bug-L32-remove-of-a-dark-holder.md) | `remove` of a dark holder left fewer than three copies |

### Wrong answers

| | |
|---|---|
| [W01](bug-W01-dropped-link-passes-for-caught-up.md) | A refilling archive called itself caught up after one pause |
| [W02](bug-W02-archives-vouch-without-proof.md) | A restored archive vouched after hearing any one other |
| [W03](bug-W03-rows-that-drop-out.md) | Rows that were replicated drop out of a file in silence |
| [W04](bug-W04-deleted-file-goes-on.md) | `--watch-delete` hides the rows that it deleted |
| [W05](bug-W05-read-gives-up-on-two-claims.md) | A read gave up on what only two archives claimed |
| [W06](bug-W06-last-batch-hides-history.md) | A removed gateway's history turned suspect when its last batch was missing |
| [W07](bug-W07-s3-says-what-get-says.md) | S3 gave 200 where `get` warns |
| [W08](bug-W08-recover-read-lost-segment.md) | `recover read` exited 0 when a segment was gone |
| [W09](bug-W09-page-checksums.md) | A flipped bit in the catalog gave an older version |
| [W10](bug-W10-rebuild-after-the-check.md) | A catalog that was rebuilt in mid-listing ended it in silence |
| [W11](bug-W11-written-off-sealed.md) | After `write-off`, `get` gave an older version in silence |
| [W12](bug-W12-backlog-that-died-with-its-card.md) | A backlog that died with its card was said to be on its way |
| [W13](bug-W13-cut-tar-stream.md) | `put --tar` takes a stream that broke off for whole |
| [W14](bug-W14-put-of-a-changing-file.md) | `put` saves a splice of a file that changes under it |
| [W15](bug-W15-get-piped-into-put.md) | `get \| sort \| put` saves an empty version |
| [W16](bug-W16-pin-link-drops.md) | `pin` exited 0 when the link dropped |
| [W17](bug-W17-pin-power-cut.md) | What `pin` had confirmed was gone after a power cut |
| [W18](bug-W18-pin-renamed-file.md) | A pinned file that had been renamed could not be read offline |
| [W19](bug-W19-pin-and-budget.md) | The disk budget deleted what a pin needs |
| [W20](bug-W20-pin-contested-name.md) | A pin missed what came while a name was contested |
| [W21](bug-W21-patterns.md) | Patterns left files out in silence |
| [W22](bug-W22-open-file-changes.md) | A file that was open in Python changed version |
| [W23](bug-W23-duckdb-same-time.md) | DuckDB kept an old version that had the same time |
| [W24](bug-W24-read-by-id.md) | `get ID` did not warn of a retraction |
| [W25](bug-W25-names-by-case.md) | `get -r` overwrote a name that differs only in case |
| [W26](bug-W26-no-attributes.md) | Without extended attributes, `get -r` took one version for another |
| [W27](bug-W27-odd-keys.md) | S3 listed odd keys wrongly |
| [W28](bug-W28-no-archive-not-found.md) | A laptop that knew of no archive said "not found" |
| [W29](bug-W29-shortened-segment.md) | `verify` called a shortened segment intact |
| [W30](bug-W30-kill-in-a-save-warns-for-good.md) | A kill during a save makes a name warn for good |
| [W31](bug-W31-crash-before-the-upgrade.md) | A crash before the upgrade makes a file warn for good |
| [W32](bug-W32-conflict-that-never-ends.md) | A conflict in a watched file never ends |
| [W33](bug-W33-couriers-carry-losses.md) | A loss at a courier's gateway reaches no reader |
| [W34](bug-W34-snapshot-with-memory.md) | A gateway that is put back with its memory gives an older version |
| [W35](bug-W35-rename-that-no-scan-saw.md) | A rename that no scan saw leaves other bytes the latest |
| [W36](bug-W36-three-suspects.md) | Three suspects: a written-off fork, a declined batch, and `vouch` after `import` |
| [W37](bug-W37-receipt-outlives-its-disk.md) | A receipt counted after its signer had lost its disk |
| [W38](bug-W38-sync-on-the-small-side.md) | An archive's `sync` succeeded on the small side of a split |
| [W39](bug-W39-unread-objects-were-called-lost.md) | Objects that could not be read yet were called lost |
| [W40](bug-W40-removed-archive-and-two-dark-ones.md) | A removed archive and two dark ones hide a write |
| [W41](bug-W41-emptied-during-a-restart.md) | A log that is emptied during a restart is a conflict |
| [W42](bug-W42-aborted-upload-is-saved.md) | An S3 upload that had been aborted was saved, over a later one |
| [W43](bug-W43-found-again-behind-the-cursor.md) | A batch that is found again never reaches the catalog |
| [W44](bug-W44-pin-over-a-rotten-batch.md) | `pin` succeeded over a batch that had rotted |
| [W45](bug-W45-summary-from-before-the-strays.md) | `sync` gave the mesh's count from before its own objects had landed |
| [W46](bug-W46-rescue-calls-a-loss-held-up.md) | `recover read` called a loss held up |
| [W47](bug-W47-image-fills-a-loss-at-the-end.md) | A loss at the end of a log was forgotten once an image filled its position |
| [W48](bug-W48-ready-before-refilled.md) | A restored archive said `ready` before it had refilled |
| [W49](bug-W49-a-loss-comes-to-doubt-a-later-file.md) | A loss came to cast doubt on a file that was proved later |
| [W50](bug-W50-rotten-envelope.md) | `verify` passed a rotten envelope |
| [W51](bug-W51-renamed-file-warns.md) | A renamed file warns of rows that it did not lose |
| [W52](bug-W52-admitted-in-a-split.md) | An archive that was admitted in a split hid replicated writes |
| [W53](bug-W53-parting-note-and-a-ticket.md) | A parting note answered for a removal that came in a ticket |
| [W54](bug-W54-removal-forgets-a-loss.md) | Removing a gateway forgot the loss that it had signed |
| [W55](bug-W55-rescue-ignores-a-reported-loss.md) | `recover read` ignored a loss at the end of a log |
| [W56](bug-W56-importing-gateway-drops-a-loss.md) | A gateway that imported a courier's file dropped its report of a loss |
| [W57](bug-W57-first-read-misses-a-loss.md) | The first read of a laptop that had been shut missed a signed loss |
| [W58](bug-W58-write-off-covers-a-later-loss.md) | A laptop's write-off covered the next loss too |
| [W59](bug-W59-void-replacement.md) | A void replacement left its station, and the old gateway's versions were read with no word |
| [W60](bug-W60-keep-own-trusts-nothing.md) | `remove` on a laptop with `--keep own` trusted nothing |
| [W61](bug-W61-unknown-s3-call.md) | An S3 call that the server did not know overwrote the object |
| [W62](bug-W62-replaced-during-a-look.md) | A file that was replaced during a look was cut to the old one's length |
| [W63](bug-W63-verify-read-the-cache.md) | `verify` read the kernel's cache |
| [W64](bug-W64-laptop-that-keeps-its-own-knows-nothing.md) | A laptop with `--keep own` gave an empty set's digest after `sync` |
| [W66](bug-W66-renamed-after-a-kill.md) | After a kill in mid-save, a renamed file was a conflict |
| [W67](bug-W67-backup-under-a-later-log.md) | A backup that was copied over a crashed laptop gave old versions in silence |
| [W68](bug-W68-one-failed-look.md) | One look that missed a file dropped the rows of those deleted before it |
| [W69](bug-W69-rotation-by-copy.md) | A rotation by copying dropped the rows of deleted files |
| [W70](bug-W70-read-error-split-a-file.md) | A read error that passed dropped deleted rows from their name |
| [W71](bug-W71-card-swapped-between-looks.md) | A card that was swapped between two looks lost its rows in silence |
| [W72](bug-W72-laptop-that-keeps-its-own-hears-of-no-loss.md) | A laptop that keeps only its own never heard of a reported loss |
| [W73](bug-W73-zeros-in-a-mirror.md) | A power cut left zeros in a copy that `get -r` called current |
| [W74](bug-W74-python-loses-a-version.md) | Python did not find a version that it had just listed |
| [W75](bug-W75-gateway-sync-in-a-cut.md) | A gateway that keeps others' objects called itself caught up when its link dropped |
| [W76](bug-W76-since-leaves-out-a-wrong-clock.md) | `ls --versions --since` left out a version with a wrong clock, and did not say so |
| [W77](bug-W77-contested-station.md) | A station that two admins gave away at once misled in three ways |
| [W78](bug-W78-later-admin-distrusts-what-was-kept.md) | A later admin's plain `remove` trusted nothing of a replacement |
| [W79](bug-W79-touch-ended-a-warning.md) | A `touch` ended the warning of lost rows |
| [W80](bug-W80-refused-write-of-the-cursor.md) | One refused write of `outbox/cursor` left a false conflict for good |
| [W81](bug-W81-write-off-hides-an-earlier-position.md) | After a restart, a loss that was written off hid a new one |
| [W82](bug-W82-second-rot-forgotten.md) | An archive that had mended the first of two rots called itself whole |
| [W83](bug-W83-stale-receipt-in-one-session.md) | Within one session, a receipt counted after its signer had lost its disk |
| [W84](bug-W84-empty-file-passed-for-a-log.md) | A file that had been empty passed for a log |
| [W85](bug-W85-offline-laptop-has-nothing-to-rewrap.md) | A laptop with no archive in reach said that nothing was left to rewrap |
| [W86](bug-W86-rotated-onto-a-deleted-name.md) | A log that was rotated onto a deleted one's name hid that one's rows |
| [W87](bug-W87-loss-of-a-cards-first-objects.md) | The loss of a card's first objects was forgotten |
| [W88](bug-W88-caught-up-with-an-empty-archive.md) | A gateway that keeps all caught up with an archive that had an empty disk |
| [W89](bug-W89-sync-past-holders-it-cannot-dial.md) | A laptop's `sync` succeeded without what only archives behind a firewall held |
| [W90](bug-W90-deleted-rows-are-never-replaced.md) | Three more ways for deleted rows to drop out of a name in silence |
| [W91](bug-W91-rotation-ends-a-warning.md) | A rotation onto a deleted log's name ended the warning of the file's old name |
| [W92](bug-W92-deleted-rows-that-are-still-silent.md) | Deleted rows can still drop out of a name in silence |
| [W93](bug-W93-second-round-of-receipts.md) | The second round of receipts could count a stale one too |
| [W94](bug-W94-whole-within-two-seconds.md) | A signer that is wiped and whole again within 2 s still counts |
| [W95](bug-W95-kill-in-a-gathering.md) | A kill during a gathering parted a file from its deleted rows |
| [W96](bug-W96-rotated-before-it-is-saved.md) | A file that is rotated before it is saved takes the warning of deleted bytes away |
| [W97](bug-W97-rotation-during-a-stop.md) | A rotation onto a deleted log's name, during a stop, warns of rows that were only renamed |
| [W98](bug-W98-version-on-one-slow-archive.md) | A version that only one slow archive has is missed with no warning |
| [W99](bug-W99-daily-log-is-spliced.md) | A log that is begun again each day was joined to the last in silence |
| [W100](bug-W100-archive-that-cannot-serve.md) | An archive that could not serve just then passed for one that had lost its disk |
| [W101](bug-W101-read-errors-on-the-last-holder.md) | Read errors on the last holder made a read say "not found" |
| [W102](bug-W102-query-mixes-two-versions.md) | DuckDB mixed two versions of a name |
| [W103](bug-W103-head-of-a-doubtful-file.md) | `rclone copy` took its old copy of a doubtful file for current |
| [W104](bug-W104-check-passed-when-stopped.md) | `status --check` passed with no node running |
| [W105](bug-W105-whole-without-what-was-declined.md) | An emptied signer was whole without a write that its allowance had declined |
| [W106](bug-W106-parting-note-on-the-old-host.md) | The parting note on an archive's old host vouched for its old disk |
| [W107](bug-W107-three-signers-in-turn.md) | Once three had signed in turn, a receipt counted after its signer had lost its disk |
| [W108](bug-W108-gathered-twice.md) | Rows that two copies of a card both gathered passed for a new write |
| [W109](bug-W109-import-keeps-a-loss.md) | `import` kept a loss to itself, if its file had no object |
| [W110](bug-W110-rescue-with-no-data.md) | `recover read` of a folder with no `data` succeeded |
| [W112](bug-W112-limits-set-at-once.md) | Of several `expect` commands at once, some exited 0 and had no effect |
| [W113](bug-W113-doubtful-empty-file.md) | S3fs read a doubtful file as empty, in silence |
| [W114](bug-W114-metrics-of-a-node-that-cannot-tell.md) | `/metrics` said that all was well on a node that could not tell |
| [W115](bug-W115-failed-commit-is-believed.md) | After a failed commit of its catalog, a laptop gave the older version in silence |
| [W116](bug-W116-loss-on-a-card-that-was-put-back.md) | A loss on a card that was put back gave the older version in silence |
| [W117](bug-W117-card-from-before-a-rotation.md) | A card that went back to before a rotation lost rows in silence |
| [W119](bug-W119-set-aside-passed-for-unreadable.md) | A sound gateway's export said that its card had failed, and stopped reads |
| [W120](bug-W120-rescue-with-part-of-a-roster.md) | `recover read` succeeded with part of a roster |
| [W121](bug-W121-sync-before-the-reports-are-saved.md) | A new archive's `sync` ended before it had saved the reports of losses |
| [W122](bug-W122-unfetched-objects-called-lost.md) | Objects that only a bucket had were called lost while that was down |
| [W123](bug-W123-verify-skipped-the-small-files.md) | `verify` did not read the small files |
| [W124](bug-W124-paused-put-and-a-wiped-node.md) | A paused `put --wait` printed a line for an object that went with its disk |
| [W125](bug-W125-rclone-and-a-stuck-clock.md) | rclone kept an old copy when a logger's clock was stuck |
| [W126](bug-W126-retraction-of-an-empty-object.md) | Earlier builds ignored the retraction of an empty object |
| [W127](bug-W127-empty-lists-from-different-times.md) | Empty lists from different times made an archive whole |
| [W128](bug-W128-restart-forgets-what-was-declined.md) | After a restart, an archive no longer said what its allowance had kept out |
| [W129](bug-W129-longer-copy-of-a-short-file.md) | A longer copy of a short deleted file repeats its first rows |
| [W130](bug-W130-snapshot-of-a-running-archive.md) | An archive that is put back with its memory vouches for its old disk |
| [W131](bug-W131-gateways-card-from-before-a-rotation.md) | A gateway's own card from before a rotation loses rows in silence |
| [W132](bug-W132-write-with-no-row-is-gathered.md) | A write that added no row was gathered into older rows, and lost its place |
| [W133](bug-W133-killed-put-overtakes-the-next.md) | A killed `put` overtook the next one of the same name |
| [W134](bug-W134-loser-takes-the-stations-name.md) | After a restatement, the loser of a station took its name |
| [W135](bug-W135-vouching-beside-a-lack.md) | "You still have all that was replicated" stood beside a warning that something was missing |
| [W136](bug-W136-takeover-and-earlier-laptops.md) | A laptop with an earlier build passed over a takeover, and gave the older version |
| [W137](bug-W137-own-unsent-file-is-a-conflict.md) | A laptop calls its own unsent file a conflict |
| [W138](bug-W138-put-stops-without-a-word.md) | A `put` whose output was closed stopped part way, without a word |
| [W139](bug-W139-replicated-data-called-lost-in-a-split.md) | In a split, replicated data is called lost, if its gateway once lost something |
| [W140](bug-W140-hidden-name-beside-three-dark.md) | A name whose known versions were hidden was "not found" beside three dark archives |
| [W141](bug-W141-write-off-says-that-nothing-is-lost.md) | `write-off` said that nothing more was lost, as it gave up a replicated file |
| [W142](bug-W142-backlog-of-a-running-clone.md) | The backlog of a clone that still runs is called lost |
| [W143](bug-W143-deleted-database-is-begun-again.md) | A deleted database was begun again with no warning |
| [W144](bug-W144-budget-under-a-read.md) | A laptop's disk budget took batches from under a read |
| [W145](bug-W145-rclone-of-one-doubtful-file.md) | `rclone copy` of one doubtful file kept an old copy, and succeeded |
| [W146](bug-W146-since-and-a-log-whose-clock-went-back.md) | `--since` left out a log whose clock had gone back, and did not say so |
| [W147](bug-W147-sealed-suspect-version.md) | A suspect version that could not be opened yet was left out in silence |
| [W148](bug-W148-void-archives-take-data-along.md) | Three archives that became void took replicated data with them |
| [W149](bug-W149-own-older-unsent-version.md) | A laptop read its own older version, which it had yet to send |
| [W150](bug-W150-pandas-mixes-two-versions.md) | Pandas mixed two versions of a Parquet file |
| [W151](bug-W151-put-of-two-tar-streams.md) | `put --tar` hid or dropped a file of a second stream |
| [W152](bug-W152-version-among-the-options.md) | `fsspec.open(url, version=ID)` read the latest version |
| [W153](bug-W153-verify-read-the-buckets-cache.md) | `verify` checked its cache of the bucket |
| [W154](bug-W154-copy-that-comes-over-several-looks.md) | A deleted file that was downloaded again had every row twice, with no warning |
| [W155](bug-W155-last-archive-that-knows-is-stopped.md) | While the last archive that knew of a file was stopped, reads said "not found" |
| [W156](bug-W156-another-read-hides-a-rebuild.md) | Another read hid a rebuilt catalog from a listing that was under way |
| [W157](bug-W157-rows-that-an-earlier-build-dropped.md) | Rows that an earlier build dropped from a name stay out after the upgrade |
| [W158](bug-W158-suspect-cap-is-silent.md) | A laptop's cap on suspect data kept out a replicated version in silence |
| [W159](bug-W159-emptied-file-reads-as-its-old-rows.md) | An emptied file of rows read as its old rows |
| [W160](bug-W160-settled-join-silences-later-warnings.md) | Settling a join silenced later warnings that nobody had looked at |
| [W161](bug-W161-command-renews-a-parting-note.md) | Any command on a stopped archive renewed its parting note |
| [W162](bug-W162-one-retracted-row-silences-lost-rows.md) | Retracting a file's last row silenced the loss of all its others |
| [W163](bug-W163-two-mirrors-splice-a-copy.md) | Two overlapping runs of `get -r` spliced two versions into one copy |
| [W164](bug-W164-binary-dat-is-cut-at-a-newline.md) | A binary `.dat` was cut at its last newline |
| [W165](bug-W165-short-log-passed-for-state.md) | A short deleted log passed for a file of state, and its rows dropped out in silence |
| [W166](bug-W166-retracted-row-is-saved-again.md) | A restored or wiped card brought back a retracted row, with no warning |
| [W167](bug-W167-python-glob-gives-files-for-folders.md) | Python's `glob` gave files for a pattern of folders |
| [W168](bug-W168-sync-gave-up-on-slow-dials.md) | A laptop's `sync` returned without a replicated batch that it knew of |
| [W169](bug-W169-recover-keys-on-keep-own.md) | `recover keys` passed over capsules, and said that it had missed none |
| [W170](bug-W170-laptops-sync-beside-three-dark.md) | A laptop's `sync` said "Nothing is wrong" while it lacked a replicated object |
| [W171](bug-W171-rot-before-a-rebuild.md) | Batches that rotted under a listing were left out of it in silence |
| [W172](bug-W172-last-knower-is-indexing.md) | While the last archive that knew of a file rebuilt its index, reads said "not found" |
| [W173](bug-W173-binary-dat-is-joined.md) | A binary `.dat` was joined to the deleted one before it, with no warning |
| [W174](bug-W174-padded-binary-dat-is-joined.md) | A binary `.dat` whose end passed for text was joined to the next |
| [W175](bug-W175-write-off-ends-a-warning-that-never-came.md) | A `write-off` accepted suspect data of which no read had warned |
| [W176](bug-W176-new-command-beside-an-old-node.md) | Beside a node of the first release, a new `get --version` gave the latest version |
| [W177](bug-W177-two-files-in-one-stream.md) | `import` of two files in one stream took only the first roster |
| [W178](bug-W178-rescue-passes-a-lost-earlier-version.md) | `recover read` exited 0 on a folder that had lost an earlier version's bytes |
| [W179](bug-W179-key-log-cut-short-after-a-kill.md) | `verify` passed a killed archive whose key log had lost its last envelopes |
| [W180](bug-W180-suspect-version-that-ranks-lower.md) | A suspect latest version that ranked below the trusted one was left out in silence |
| [W181](bug-W181-lists-from-a-node-that-is-behind.md) | A running node that was behind answered `members` and `ls` with no warning |
| [W182](bug-W182-sync-succeeds-without-what-is-pinned.md) | A laptop's `sync` exited with 0 though its link went before it had what was pinned |
| [W183](bug-W183-stale-read-beside-two-frozen-archives.md) | Beside two frozen archives, `--stale` threw away what the others had said |
| [W184](bug-W184-card-swapped-in-mid-look.md) | A card that was swapped in the midst of a look lost its rows in silence |
| [W185](bug-W185-abandoned-upload-overtakes-the-next.md) | An S3 upload that its client had given up overtook the next one of the same key |
| [W186](bug-W186-long-binary-dat-keeps-its-old-header.md) | A binary `.dat` of over 4 MiB read as its old header and its new records |
| [W187](bug-W187-samples-that-pass-for-lines.md) | Two more kinds of binary `.dat` were joined to the deleted one before them, with no warning |
| [W188](bug-W188-completion-with-a-wrong-checksum.md) | `CompleteMultipartUpload` with a wrong checksum got 200 |
| [W189](bug-W189-retracted-row-takes-the-name-along.md) | Retracting a rotated log's last row made its name read as the rotation before |
| [W190](bug-W190-upgrade-of-a-spare-card-ends-a-warning.md) | Upgrading a spare card ended the warning that it had saved a later version |
| [W191](bug-W191-killed-unpin-undoes-the-next-pin.md) | A killed `unpin` undid the `pin` that followed it |
| [W192](bug-W192-version-id-is-ignored.md) | Python's `open(name, version_id=ID)` read the latest version |
| [W193](bug-W193-unended-line-overtakes-a-later-put.md) | A watched file's unended last line overtakes a later `put` of its name |
| [W194](bug-W194-old-write-off-hides-the-next-loss.md) | After a `write-off` and a backup, the next rot was silent |
| [W199](bug-W199-card-goes-on-with-an-earlier-file.md) | A card of the first release went on with an earlier file, and reads stayed short in silence |
| [W195](bug-W195-spent-budget-passes-for-caught-up.md) | A laptop whose budget was spent passed for caught up |
| [W196](bug-W196-removal-planned-without-the-slow.md) | A plain `remove` distrusted what only slow or dark archives had |
| [W197](bug-W197-fork-hides-a-loss.md) | The other side of a fork passed for what an archive had lost |
| [W198](bug-W198-fork-after-a-loss.md) | A fork that came after a loss hid it |
| [W200](bug-W200-noise-splits-a-joined-log.md) | Noise in a `.dat` of text splits it from the deleted rows before it |
| [W201](bug-W201-backlog-of-an-upgraded-spare.md) | A spare card's later version was passed over in silence if the card was upgraded before it exported |
| [W210](bug-W210-two-objects-with-one-ordinal.md) | A group of mixed priorities gave two objects one ordinal, so a twin was listed twice |
| [W211](bug-W211-ninth-wiped-card.md) | From a gateway's ninth wiped card on, reads warned of unsent files |
| [W213](bug-W213-rotation-during-get.md) | `get -r` left out a log that was rotated after it was listed |

### What a thief can do

| | |
|---|---|
| [T01](bug-T01-keep-grants-to-a-removed-laptop.md) | `keep` sealed the new generation to a laptop that was removed while it asked |
| [T02](bug-T02-forgotten-remover.md) | A gateway forgot a removal with its author |
| [T03](bug-T03-records-overflow.md) | A gateway that lacked over 16 MiB of records was sent none |
| [T04](bug-T04-expired-url.md) | An expired presigned URL worked for ever |
| [T05](bug-T05-forgotten-at-a-start.md) | A gateway that had forgotten a removal published to the removed laptop |
| [T06](bug-T06-dark-witnesses.md) | A removal took 361 syncs to arrive |
| [T07](bug-T07-slow-rosters.md) | A stolen admin's valid records took cubic time to check |
| [T08](bug-T08-restatement-thrown-away.md) | On a slow radio, a restatement behind junk never arrived |
| [T09](bug-T09-different-floods.md) | Different floods on different archives outlasted six restatements |
| [T10](bug-T10-forks-outlive-the-removal.md) | A removed gateway's forks kept out its trusted history, and kept digests apart |
| [T11](bug-T11-retraction-of-a-shared-id.md) | Retracting a thief's file hid another station's |
| [T12](bug-T12-returning-archive-serves-seals.md) | An archive that has missed a removal serves the removed laptop |
| [T13](bug-T13-backdated-forgery.md) | `--trust-before` trusted a backdated forgery |
| [T14](bug-T14-trust-through-with-a-laptops-keys.md) | `--trust-through` trusted a forgery that was made with a laptop's keys |
| [T15](bug-T15-unpin-power-cut.md) | Unpinned files came back after a power cut |
| [T16](bug-T16-clones-share-a-key-stream.md) | Two clones of a running machine used one key stream for different bytes |
| [T17](bug-T17-void-before-its-first-sync.md) | A gateway whose admitter was removed before it had synced never heard of that |
| [T18](bug-T18-garbage-capsule-is-due-for-ever.md) | A thief's garbage capsule kept the rewrap from ending |
| [T19](bug-T19-exceptions-to-the-25-syncs.md) | A gateway could take more than 25 syncs to hear of a removal |
| [T20](bug-T20-restatement-lets-back-a-removed-gateway.md) | A restatement lets back a removed gateway, and plans hide what a thief has ended |
| [T21](bug-T21-endless-dials.md) | A stolen admin could use up every machine's open files |
| [T22](bug-T22-old-seals-wait-for-a-second-laptop.md) | Old seals outlast `retire-after` while only one laptop, not an admin's, is opened |
| [T23](bug-T23-cutoff-undone.md) | `remove --trust-through` was undone in silence |
| [T24](bug-T24-honest-archive-blamed-for-junk.md) | A gateway blamed an honest archive for a thief's junk |
| [T25](bug-T25-dashboard-names-a-file.md) | A gateway's dashboard named a file that it could not save |
| [T26](bug-T26-notes-that-overflow-a-frame.md) | A few dozen of a thief's notes stopped laptops from reading, even after its removal |
| [T27](bug-T27-shunned-archive-cannot-show-a-long-removal.md) | An archive that a gateway shunned could not show it a long removal |
| [T28](bug-T28-records-sent-back.md) | An archive sent a gateway's records back, and was blamed for it |
| [T29](bug-T29-swapped-names.md) | A thief's names for gateways outlasted its removal, in silence |
| [T30](bug-T30-generation-for-nobody.md) | A stolen admin can make the phrase necessary, and more than once |
| [T31](bug-T31-thief-moves-a-replacement.md) | A thief took a replacement gateway out of its station |
| [T32](bug-T32-thief-takes-a-removed-gateways-name.md) | A thief's own key took the name of a station whose first gateway had been removed |
| [T33](bug-T33-keep-chooses-the-thiefs-admission.md) | `keep gauge/gauge~ID` chose the thief's admission of a replacement that had its station's name |

### What one hostile archive can do

| | |
|---|---|
| [A01](bug-A01-one-archive-answers-for-the-dark.md) | One archive answered for those that were dark |
| [A02](bug-A02-nearest-archive-decides.md) | The nearest archive alone decided a read |
| [A03](bug-A03-padding-escapes-audits.md) | A padded have-list escaped every audit |
| [A04](bug-A04-dripped-answer.md) | One byte a second stopped all repair of a gateway's objects |
| [A05](bug-A05-false-progress.md) | False `Progress` held a gateway for hours |
| [A06](bug-A06-spools-filled-every-disk.md) | One archive's unfinished uploads filled every other's disk |
| [A07](bug-A07-moving-claims.md) | Claims that kept changing kept every node behind |
| [A08](bug-A08-invented-reports.md) | An invented report stops reads, even after the liar's removal |
| [A09](bug-A09-junk-spends-the-budget.md) | One archive spent a gateway's monthly budget |
| [A10](bug-A10-evicted-spools.md) | Evicted spools kept an upload from ever ending |
| [A11](bug-A11-hearsay-erases-claims.md) | Hearsay erased what dark archives had |
| [A12](bug-A12-floods.md) | Strangers took every place, and hostile archives' lists added up |
| [A13](bug-A13-made-up-tip-stops-reads.md) | One made-up tip stopped every read of a station |
| [A14](bug-A14-archive-pushes-out-relayed-envelopes.md) | A hostile archive pushes out the envelopes that a gateway relays |
| [A15](bug-A15-loss-taken-back.md) | One archive's word took back a loss that a gateway had signed |
| [A16](bug-A16-run-that-ends-before-it-starts.md) | A run that ends before it starts could stop a follower |
| [A17](bug-A17-invented-lack-names-nobody.md) | An archive that invented a lack could not be found |
| [A18](bug-A18-unserved-claim-after-a-crash.md) | A hostile archive can keep the others catching up, if all of them crash |
| [A19](bug-A19-go-between-changes-a-lack.md) | A go-between could add a lack to a signed answer, or take one out |
| [A20](bug-A20-batch-of-another-producer.md) | One hostile archive stopped every read of a station |
| [A21](bug-A21-mute-claimer.md) | One hostile archive makes every read wait a minute, one after another |
| [A22](bug-A22-archives-that-hang-up-hold-a-gateway.md) | A few dozen archives that hang up held a gateway for hours |

### Standing still, and false alerts

| | |
|---|---|
| [H01](bug-H01-slow-link.md) | `get` and `pin` always failed on a slow link |
| [H02](bug-H02-no-room-for-a-large-object.md) | Archives with no room for a large object said that all was well |
| [H03](bug-H03-nothing-is-wrong-without-evidence.md) | "Nothing is wrong" needed no evidence |
| [H04](bug-H04-new-analyst-lacks-a-key.md) | A new analyst could read nothing, and no `sync` granted it the key |
| [H05](bug-H05-sigbus-on-a-full-card.md) | Every command died of SIGBUS on a full card with small blocks |
| [H06](bug-H06-one-bad-sector.md) | One unreadable sector stopped a node for good |
| [H07](bug-H07-upgrade-on-a-full-card.md) | An upgraded gateway with a full card never started |
| [H08](bug-H08-cold-store-on-a-full-disk.md) | `--cold-store` never started on a full disk |
| [H09](bug-H09-one-bad-inode.md) | One bad inode stopped a node, and `recover read` |
| [H10](bug-H10-bad-sector-in-catalog.md) | A bad sector in the catalog stopped all reads |
| [H11](bug-H11-rebuild-ran-out-of-files.md) | A rebuild of the index ran out of files |
| [H12](bug-H12-many-exports-fork-the-log.md) | Many exports stop every read of a station |
| [H13](bug-H13-hung-folder.md) | A watched folder that hangs stops the gateway, with no alert |
| [H14](bug-H14-budget-without-a-clock.md) | A gateway with no clock never gets its budget back |
| [H15](bug-H15-frequent-waits-keep-a-gateway-from-connecting.md) | Frequent waits keep a gateway from connecting |
| [H16](bug-H16-two-cut-uploads-wipe-each-other-out.md) | With short spells of link, two cut uploads wipe each other out |
| [H17](bug-H17-declined-batch-keeps-archives-behind.md) | One declined batch kept restarted archives catching up |
| [H18](bug-H18-a-gateway-that-is-wiped-at-each-boot.md) | A gateway that is wiped at each boot is refused for good |
| [H19](bug-H19-bucket-on-a-thin-line.md) | Nothing large moved to the bucket on a thin line |
| [H20](bug-H20-bucket-come-back.md) | `get` failed while archives fetched from their buckets |
| [H21](bug-H21-slow-join.md) | An upload that took long to join never completed |
| [H22](bug-H22-version-marker.md) | `ListObjectVersions` failed when a file grew between pages |
| [H23](bug-H23-python-station-prefix.md) | A loss at gauge-10 stopped Python's `find` of gauge-1 |
| [H24](bug-H24-unwritable-names.md) | `get -r` and `recover read` could never write some names |
| [H25](bug-H25-another-archives-faults.md) | Another archive's full disk was never told |
| [H26](bug-H26-alert-that-keeps-coming-back.md) | An alert that keeps coming back is never told |
| [H27](bug-H27-card-below-the-folder.md) | A card inside the watched folder drops out unnoticed |
| [H28](bug-H28-a-laptops-loss-alert-never-ends.md) | A laptop's loss stays an alert for good |
| [H29](bug-H29-twins-put-history-below-three.md) | Twin batches put a whole history below three |
| [H30](bug-H30-two-power-cuts-pass-for-rot.md) | Two power cuts pass for rot |
| [H31](bug-H31-power-cut-passed-for-damage.md) | A power cut passed for damage to the index |
| [H32](bug-H32-clock-put-right.md) | A clock that is put right makes every station overdue |
| [H33](bug-H33-keep-own-says-all-is-lost.md) | A laptop with `--keep own` said that all was lost |
| [H34](bug-H34-restart-forgets-a-liar.md) | A restart forgot that an archive had failed its audits, and one refused message held up all later ones |
| [H35](bug-H35-three-dead-ends.md) | `recover join` from an old roster exited with 0, and left the laptop out |
| [H36](bug-H36-hung-read-of-the-index.md) | A hung read of the index silenced the node |
| [H37](bug-H37-heartbeats-behind-have-lists.md) | Heartbeats waited behind have-lists |
| [H38](bug-H38-many-watched-files.md) | A gateway passes its 32 MiB |
| [H39](bug-H39-sweep-of-bad-files.md) | More files whose loss stopped a start |
| [H40](bug-H40-forks-keep-archives-catching-up.md) | A removed gateway's forks kept restarted archives catching up |
| [H41](bug-H41-declined-for-good.md) | What was declined of a removed gateway stayed on one archive |
| [H42](bug-H42-pins-behind-at-a-start.md) | A laptop raised `pins_behind` before it had dialled anyone |
| [H43](bug-H43-save-waits-behind-another-command.md) | With no node running, a save waits behind a command that waits for the archives |
| [H44](bug-H44-messages-change-places.md) | The last message said "No longer so" of an alert that stood |
| [H45](bug-H45-short-spells-keep-the-first-page-in.md) | Short spells of link and one hanging address kept a gateway's first page in |
| [H46](bug-H46-a-need-is-parked.md) | An archive lacked the same objects for minutes, with an idle line |
| [H47](bug-H47-a-fifth-thread.md) | A gateway ran a fifth thread |
| [H48](bug-H48-slow-twin.md) | A twin that was slow to fetch raised `below_three` |
| [H49](bug-H49-budget-overshoot.md) | An upload went on past the monthly budget |
| [H50](bug-H50-thin-line-behind-a-proxy.md) | An archive that filled a thin line through a proxy called healthy archives dark |
| [H51](bug-H51-alert-during-a-slow-delivery.md) | An alert that came and went during a slow delivery was never told |
| [H52](bug-H52-receipts-by-courier-after-a-removal.md) | After a removal, a gateway took no receipts by courier |
| [H53](bug-H53-a-silent-archive-kept-a-gateway.md) | An archive that answered only dials kept a gateway for ever, if the next two were dark |
| [H54](bug-H54-thirty-archives-on-a-slow-line.md) | Thirty archives choked a laptop's slow line |
| [H55](bug-H55-slow-read-from-a-bucket.md) | A slow read from a bucket was given up |
| [H56](bug-H56-dashboard-on-a-slow-line.md) | On a slow line the dashboard never refreshed |
| [H57](bug-H57-s3-on-a-full-disk.md) | S3 stopped a start on a full disk |
| [H58](bug-H58-rotten-copy-of-the-roster.md) | A rotten copy of the roster stopped a start |
| [H59](bug-H59-two-kills-pass-for-a-loss.md) | After two kills, a replicated large object passed for lost |
| [H60](bug-H60-monitors-bad-inode.md) | A start did not name a bad inode in `monitor` |
| [H61](bug-H61-rows-before-a-long-tail.md) | Rows before a long unended tail were not saved |
| [H62](bug-H62-export-holds-back-a-generation.md) | After a removal, what came by courier was closed to later analysts |
| [H63](bug-H63-backup-over-a-gateway.md) | A backup that was copied over a gateway's folder made replicated objects pass for lost |
| [H64](bug-H64-restart-ends-over-allowance.md) | A restart alone told that `over_allowance` had ended |
| [H65](bug-H65-rescue-without-its-bucket.md) | `recover read` wrote nothing if the archive's bucket was gone or down |
| [H66](bug-H66-ended-alert-comes-back.md) | An alert that had ended came back when every archive crashed |
| [H67](bug-H67-old-write-error-stops-a-start.md) | A write error from before a kill stopped the next start |
| [H68](bug-H68-stalled-one-way.md) | On thin lines, a live archive passed for dark for a few seconds |
| [H69](bug-H69-parts-made-no-way.md) | A gateway's spare copies did not make way for an upload in parts |
| [H70](bug-H70-empty-upload-spoiled-the-next.md) | After an empty file, the AWS CLI failed its next upload |
| [H71](bug-H71-keep-own-shows-an-ended-alert.md) | A laptop with `--keep own` shows a gateway's alert that has ended |
| [H72](bug-H72-rot-in-the-cursors-name.md) | Rot in the name that repeats the cursor made a false loss, or hid a real one |
| [H73](bug-H73-courier-only-image-keeps-its-alert.md) | A gateway that only exports could not end its loss's alert after an image was put back |
| [H74](bug-H74-refilled-archive-never-signs.md) | A refilled archive never signed for a backlog from before a removal |
| [H75](bug-H75-sealed-twin-stops-reads.md) | A sealed twin of a replicated batch stops reads of its station |
| [H76](bug-H76-one-restart-beside-two-dark.md) | With two archives dark, one crash of a third stops S3 until they are back |
| [H77](bug-H77-killed-gateway-waits-for-most-archives.md) | After an unclean stop, a gateway sends nothing while half of the archives are dead |
| [H78](bug-H78-write-off-did-not-end-damaged.md) | `write-off` did not end `damaged`, if a segment was gone everywhere |
| [H79](bug-H79-suspect-cap-stops-a-refill.md) | The cap on suspect bytes stopped the refill of what three had signed for |
| [H80](bug-H80-held-up-by-courier.md) | Reads stayed stopped after a held-up object had come by courier |
| [H81](bug-H81-stamps-and-earlier-builds.md) | Upgraded archives that only dial counted as dark on nodes of 313f794 |
| [H82](bug-H82-clones-in-step.md) | Clones that saved in step raised no alert |
| [H83](bug-H83-old-couriers-file.md) | A courier's file that came late brought back an alert, and stopped reads |
| [H84](bug-H84-import-gave-up-on-a-cold-read.md) | An archive's `import` gave up when its disk had to be read |
| [H85](bug-H85-settle-in-a-plan.md) | A removal's plan listed a `settle` as a retraction with no name |
| [H87](bug-H87-old-file-of-eras.md) | A gateway that could not read its small files raised a false conflict |
| [H88](bug-H88-start-that-read-nothing.md) | After a start that could read nothing of its outbox, a conflict never ended |
| [H89](bug-H89-unreadable-spool.md) | An archive that could not read its spool fetched one object without end, and said nothing |
| [H90](bug-H90-late-report-behind-a-proxy.md) | A laptop whose proxy only delivers was slow to report that no archive answers |
| [H91](bug-H91-restart-ended-a-stall.md) | A restart ended the alerts of a gateway that was still stuck |
| [H92](bug-H92-stall-that-never-ended.md) | An alert of a stall came back with every save |
| [H93](bug-H93-hung-sector-in-a-set-aside-log.md) | A sector that hangs in a set-aside log stops every start |
| [H94](bug-H94-replacement-waits-for-a-removal.md) | In a mesh of three, a replacement signs nothing until the dead archive is removed |
| [H95](bug-H95-sync-beside-three-dark.md) | With three archives dark, `sync` on a healthy one does not end |
| [H96](bug-H96-run-cuts-off-a-slow-put.md) | A gateway's `run` cuts off a `put` that began before it |
| [H97](bug-H97-retirement-beside-two-dark.md) | Retiring an archive while two others are dark stops S3 |
| [H98](bug-H98-upgrade-of-a-full-laptop.md) | A laptop that is upgraded on a full disk reads nothing |
| [H99](bug-H99-sync-before-the-end-of-a-review.md) | `sync` ended while files that had been set aside were still being deleted |
| [H100](bug-H100-read-errors-are-not-tried-again.md) | What the last holder had failed to read was tried again only by the weekly scrub |
| [H101](bug-H101-fork-beyond-the-suspect-cap.md) | An archive waited for ever for batches that its own cap kept out |
| [H102](bug-H102-pushes-that-nobody-needs.md) | A thin line went on sending first copies that their archive already had |
| [H103](bug-H103-scrub-stuck-at-a-bad-sector.md) | A scrub never got past a bad sector in the midst of a batch |
| [H104](bug-H104-lab-did-not-wait-for-the-scrub.md) | The lab judged the disks before the scrub had ended |
| [H105](bug-H105-founding-beside-an-archive-that-never-starts.md) | An archive that never starts stops a mesh that two admins found |
| [H106](bug-H106-write-seen-before-its-bytes.md) | A scan in the midst of a write saved an empty part, and ended a hold |
| [H107](bug-H107-keys-lost-without-a-capsule.md) | `keys_lost` asked for the phrase where that could open nothing |
| [H108](bug-H108-rescue-of-a-running-archive.md) | `recover read` called a healthy running archive damaged |
| [H109](bug-H109-import-doubts-what-it-has-proved.md) | `import` said that an object would wait, when none did |
| [H110](bug-H110-rotten-key-replaces-its-spare.md) | A start copied a rotten key over its good spare |
| [H111](bug-H111-unfinished-version-passes-for-a-rival.md) | An unfinished version passed for another disk's |
| [H112](bug-H112-an-ended-alert-stood-on-a-laptop.md) | An alert that had ended stood on a laptop after a liar's removal |
| [H113](bug-H113-python-glob-takes-in-other-doubts.md) | Python's `glob` had the doubts of stations that it left out |
| [H114](bug-H114-killed-mirror-leaves-a-draft.md) | A killed `get -r` left a hidden file in the mirror |
| [H115](bug-H115-no-margin-for-uploads.md) | A gateway that took many uploads had no margin of memory |
| [H116](bug-H116-rot-just-after-a-rotation.md) | Rot just after a rotation warns of a file that the logger removed |
| [H117](bug-H117-photographs-pass-for-a-database.md) | Photographs that had been growing pass for a database |
| [H118](bug-H118-rotation-while-a-gateway-is-put-back.md) | A rotation while a gateway is put back from an image passes for lost rows |
| [H119](bug-H119-sync-left-before-its-alert-had-ended.md) | A laptop's `sync` left before it had ended its alert |
| [H120](bug-H120-lock-on-a-copy-holds-up-a-mirror.md) | Another program's lock on one copy held up `get -r` |
| [H121](bug-H121-any-mount-passes-for-a-new-card.md) | Before Linux 6.8, any mount passes for a new card |
| [H122](bug-H122-replacement-after-a-gap.md) | A replacement after a gap is told as lost rows |
| [H123](bug-H123-rotten-rewrap-is-not-fetched-again.md) | A rewrap that a read found rotten was not fetched again |
| [H124](bug-H124-windows-command-never-ends.md) | On Windows, a command with no node running did its work and never ended |
| [H125](bug-H125-gateway-build-has-outgrown-8-mb.md) | The gateway build for armv7 has outgrown its 8 MB |
| [H126](bug-H126-readmes-first-command-fails.md) | The README's first command did not run |
| [H127](bug-H127-earlier-visit-overrules-a-later.md) | A gateway's earlier visit could overrule a later one |
| [H128](bug-H128-overlapping-mirrors-blame-case.md) | Overlapping runs of `get -r` refused a file as if its name differed only in case |
| [H129](bug-H129-scarce-fork-waits.md) | The scarce side of a fork waits behind objects that are safe |
| [H130](bug-H130-rescue-with-a-rotten-bucket-name.md) | One rotten byte in the name of its bucket stopped the rescue of a folder |
| [H131](bug-H131-cloned-comes-back-after-its-cure.md) | The cure for `cloned`, followed to the letter, brought the alert back |
| [H132](bug-H132-root-checks-a-stopped-service.md) | `sudo blindmesh status --check` exited 1, and not 3, if the service was stopped |
| [H133](bug-H133-retraction-after-a-rotation-is-a-false-conflict.md) | Retracting a rotated log's last row makes the live log warn of lost rows |
| [H134](bug-H134-shift-waits-for-strays.md) | A gateway with a shift due and a log set aside sent nothing |
| [H135](bug-H135-refused-file-is-not-named.md) | A file that could not be opened, for lack of permission, was not named |
| [H136](bug-H136-socket-deleted-under-a-node.md) | Commands cannot reach a node whose socket has been deleted |
| [47003](bug-verify-skips-erased-keys.md) | `verify` did not read erased keys or handouts |
| [47002 D](bug-status-waits-for-the-tiers-queue.md) | `status` waited for a stalled disk on an archive with a cold store |
| [47002 C](bug-judge-takes-a-put-to-outlive-its-card.md) | The judge took a `put` on `logger1` to outlive its card |
| [Orders](bug-deliveries-push-out-a-failure.md) | Later deliveries pushed a failed order out of the docket |

### Since `3246982c`, by id

| | |
|---|---|
| [ford1](bug-ford1-no-room-for-parity.md) | A small change was refused for want of room for parity |
| [ford2](bug-ford2-question-with-no-data.md) | A courier's file with no new data gets no answer about a base |
| [ford3](bug-ford3-export-waits-for-a-backlog.md) | `export` waited for the watcher without end |
| [ford4](bug-ford4-parity-of-a-rotten-base.md) | A delta rested on a base that had rotted before it got parity |
| [ford5](bug-ford5-courier-gives-up-a-dark-base.md) | A courier's answer gave up a base whose holders were dark |
| [ford6](bug-ford6-courier-tells-of-no-lost-base.md) | A gateway that only couriers reach tells nobody of a lost base |
| [ford7](bug-ford7-laptops-wait-skips-the-mending.md) | A laptop's `put --wait` passes over what all archives forgot |
| [ford8](bug-ford8-bad-sector-in-a-second-capsule.md) | `verify` passes a bad sector in a capsule's second copy |
| [fresh1](bug-fresh1-fresh-write-called-gone.md) | A write that had only just landed was called gone |
| [fresh2](bug-fresh2-read-gives-up-on-an-upgrade.md) | A read gave up while an upgraded mesh made its first list |
| [gauge1](bug-gauge1-last-sector-of-a-body.md) | Parity did not mend the sector in which a large body ends |
| [gauge2](bug-gauge2-unreadable-sector-not-mended.md) | Parity did not mend an unreadable sector that it covered only in part |
| [gauge3](bug-gauge3-rotten-copy-of-a-capsule.md) | Nothing checked the second copy of an outbox's capsule |
| [gauge4](bug-gauge4-laptop-misses-nothing.md) | A laptop, and `put --wait`, did not miss what every archive had lost |
| [gauge5](bug-gauge5-follower-never-offers-its-copy.md) | A laptop never sent again what the archives had lost without a trace |
| [gauge6](bug-gauge6-held-rows-have-no-parity.md) | Rows that waited for the link had no parity |
| [gauge7](bug-gauge7-rotten-small-file-fails-verify.md) | A rotten small file failed `verify` for good |
| [gauge9](bug-gauge9-envelopes-alert-stands.md) | A moment without file descriptors left `disk_errors` standing |
| [judge1](bug-judge1-own-batch-taken-for-another-cards.md) | A gateway takes its own batch for another card's |
| [judge2](bug-judge2-failed-and-exits-0.md) | `get -r` says that a file has failed, and exits 0 |
| [K6](bug-K6-rows-that-no-look-saw.md) | Rows that no look saw are lost in silence |
| [K7](bug-K7-last-row-at-a-truncation.md) | A whole last row was dropped at a truncation, in silence |
| [K8](bug-K8-resent-without-keys.md) | A batch that is sent again has no keys |
| [K9](bug-K9-write-that-all-forgot.md) | Nobody missed a write that every archive had lost |
| [K13](bug-K13-rows-twice-in-silence.md) | Rows were listed twice in silence |
| [K14](bug-K14-half-a-row.md) | Half a row read as whole |
| [K73](bug-K73-second-recording.md) | The second recording was not played by the suite, and lacked five kinds of fault |
| [K78](bug-K78-recorded-judge-excused-too-much.md) | The recorded judges excused what the promises do not |
| [K79](bug-K79-bounds-on-reads.md) | Three bounds on what a read costs had been raised |
| [K80](bug-K80-tests-bent-round-one-copy.md) | Two tests had been bent round an object with one copy |
| [K81](bug-K81-three-tests-failed-once.md) | Three tests each failed once, with no cause shown |
| [K82](bug-K82-evidence-was-not-kept.md) | Breaches were closed by a cause that only fits |
| [K83](bug-K83-together-excused-too-much.md) | The test of every feature together excused too much |
| [K84](bug-K84-margin-for-envelopes.md) | The test of a flood of envelopes allowed three times their bytes |
| [K85](bug-K85-scripts-deleted-unplayed.md) | Six scripts were deleted without being played |
| [No id](bug-settled-race-ends-in-silence.md) | A settled race that could not set up was only skipped |
| [K86](bug-K86-edit-far-back.md) | An edit far back in a long log gives a state that never was |
| [K87](bug-K87-spent-budget-hides-a-loss.md) | A spent budget kept a loss from readers |
| [K88](bug-K88-renamed-away-and-back.md) | A file that is renamed away and back reads as another card's |
| [field12](bug-field12-databases-of-an-earlier-release.md) | After an upgrade, listings warn of a database that only gained rows |
| [user36](bug-user36-true-old-dates.md) | A true date of years ago was marked as a wrong clock |
| [late1](bug-late1-shut-laptop-revives-an-order.md) | A laptop that was shut brought back a cancelled order |
| [late2](bug-late2-torn-after-a-restart.md) | A database without its journal was saved torn after a restart |
| [late3](bug-late3-picture-loses-its-name.md) | A picture that grew lost its name to the next |
| [late4](bug-late4-comma-in-a-pattern.md) | A comma in `watch-ignore` had every file ignored |
| [late5](bug-late5-closed-and-copied.md) | A recording that was closed, copied and begun again was listed twice |
| [late6](bug-late6-time-cut-to-the-second.md) | A copy with a coarser time doubled a log |
| [loss12](bug-loss12-large-file-starves.md) | A large file starved, and `sync` hung, while others kept coming |
| [loss13](bug-loss13-descriptors-in-a-commit.md) | A moment without file descriptors stopped a node for good |
| [loss14](bug-loss14-keep-later-comes-too-late.md) | `--keep-later` did nothing after a plain retraction |
| [loss15](bug-loss15-retracted-picture-reads-as-empty.md) | A retracted picture that was renamed read as empty |
| [mill3](bug-mill3-log-packed-between-two-looks.md) | A follower misses a log that is packed between two looks |
| [No id](bug-chatter-test-depends-on-phase.md) | A test of chatter depended on when its count began |
| [No id](bug-claim-overtakes-a-decline.md) | A third receipt came ten seconds late |
| [client1](bug-client1-old-etag-for-ever.md) | pandas kept reading a log as it was once listed |
| [client2](bug-client2-tail-omits-a-branch.md) | `tail` left out the live log after a restore |
| [client3](bug-client3-zero-byte-drops-rows.md) | One zero byte dropped 600 rows |
| [client4](bug-client4-restart-repeats-a-moved-file.md) | A restarted follower repeated a moved file |
| [client5](bug-client5-all-is-ignored.md) | `--all` was ignored after an earlier follower |
| [client6](bug-client6-rows-that-end-in-a-return.md) | Rows that end in a carriage return were one row |
| [client7](bug-client7-undo-never-reaches-a-follower.md) | `retract --undo` never reached a follower |
| [client8](bug-client8-too-few-rows-beside-a-gap.md) | `tail` exited 0 with 1 row of 100 |
| [client9](bug-client9-short-copy-under-a-rotated-name.md) | `get -r` left a short copy under a rotated name |
| [client10](bug-client10-half-a-row.md) | Half a row was printed as a whole one |
| [client11](bug-client11-move-overtakes-its-file.md) | A follower lost a file whose move overtook it |
| [client12](bug-client12-versions-of-a-renamed-name.md) | `ListObjectVersions` left out a renamed name |
| [client13](bug-client13-each-version-printed-whole.md) | A follower printed all of a file's rows with each version |
| [client14](bug-client14-feed-ignores-stale.md) | `--stale` did not reach `tail NAME` or `--arrived-since` |
| [client15](bug-client15-arrived-on-two-archives.md) | `--arrived-since` missed a file that two archives had |
| [client16](bug-client16-suspect-name-is-404.md) | S3 said 404 of a file whose only version is suspect |
| [client17](bug-client17-two-uploads-in-a-second.md) | rclone kept the first of two uploads in one second |
| [client18](bug-client18-rclone-passes-over-1970.md) | `rclone --update` kept a thief's bytes |
| [client19](bug-client19-bookmarks-outlive-their-rows.md) | A power cut kept the bookmarks and lost the rows |
| [client20](bug-client20-one-station-stops-all.md) | One station's doubt stopped `--arrived-since` and `--follow` for all |
| [client21](bug-client21-columns-of-another-version.md) | DuckDB read one version's rows under another's columns |
| [clone1](bug-clone1-rival-listed-aside.md) | A clone's rows are now and then listed aside, with no conflict |
| [core1](bug-core1-kill-forgets-an-unannounced-write.md) | After a kill, `sync` confirmed a write that was not announced |
| [core2](bug-core2-write-off-confirms.md) | `write-off` made `sync` confirm what was not announced |
| [core3](bug-core3-sure-by-an-old-roster.md) | An emptied archive was sure by the roster in its backup |
| [core4](bug-core4-certain-among-two.md) | A laptop that knew two archives was certain of "not found" |
| [core5](bug-core5-full-book-drops-announcements.md) | A running laptop filled its book, and then dropped announcements in silence |
| [core6](bug-core6-small-mesh-skips-the-read.md) | Among five archives, an old card missed an announced removal |
| [core7](bug-core7-dead-replacement.md) | A replacement that died left a mesh that needed the phrase |
| [core8](bug-core8-plain-remove-of-three-dark-archives.md) | A plain `remove` of three cut-off archives lost replicated data |
| [core9](bug-core9-first-list-elected-again.md) | Newcomers to an upgraded mesh elected a first list again |
| [core10](bug-core10-full-disk-stalls-a-hand-over.md) | One full disk stalled a hand-over, with no alert for that |
| [core11](bug-core11-released-by-an-order.md) | `sync` did not announce what an order released during it |
| [dark1](bug-dark1-whole-copy-that-holds-nothing.md) | `sync` of a whole copy exited 0 with a station missing |
| [dark2](bug-dark2-homes-count-as-dark.md) | `remove` took every archive that only dials for dark |
| [dark3](bug-dark3-outage-taken-for-rot.md) | An outage of a bucket's data disk was taken for rot, for good |
| [dark4](bug-dark4-export-beside-full-archives.md) | `export` hung and failed beside full archives |
| [dark5](bug-dark5-no-drain-among-six.md) | With two of six archives dark, one restart stops the drain |
| [dark6](bug-dark6-spares-that-never-ran.md) | Spares that had never run stopped the drain |
| [dark7](bug-dark7-list-with-nothing-to-spare.md) | An admission just after a death stopped reads and the drain |
| [dark8](bug-dark8-export-beside-a-put.md) | `export` beside a `put` skipped the check after a start |
| [dark9](bug-dark9-wiped-gateway-at-another-archive.md) | A wiped gateway stayed in conflict at another archive |
| [dark10](bug-dark10-last-addressed-copy.md) | A drain let the last copy that can be dialled go |
| [desk1](bug-desk1-follower-drops-new-readings.md) | A follower dropped new readings that looked dated |
| [desk2](bug-desk2-binary-records-as-rows.md) | A follower prints binary records as rows |
| [desk3](bug-desk3-old-pattern-stops-a-start.md) | An old settings file stopped an upgraded gateway |
| [desk4](bug-desk4-narrow-pattern-ignores-all.md) | A narrow pattern ignored every file |
| [desk5](bug-desk5-many-rotations.md) | A follower lost rows when over 64 files rotated |
| [desk6](bug-desk6-cancelled-order-revived.md) | A cancelled order was carried out after `readmit` |
| [desk7](bug-desk7-rotation-across-a-wipe.md) | A follower lost the rows of a log that was rotated across a wipe |
| [desk8](bug-desk8-wedged-connection.md) | An unfinished result wedged a DuckDB connection |
| [desk9](bug-desk9-order-twice-after-readmit.md) | An order was carried out twice after `readmit` and a wipe |
| [desk10](bug-desk10-two-clients-one-marker.md) | A second client let a paged `ListObjects` miss a file |
| [desk11](bug-desk11-s3fs-does-not-raise-file-expired.md) | s3fs did not raise `FileExpired` |
| [desk12](bug-desk12-two-moves-and-a-clock.md) | A follower lost rows after two moves and a clock that went back |
| [desk13](bug-desk13-moved-in-twice.md) | A follower repeated a file that was moved in twice |
| [desk14](bug-desk14-removal-leaves-an-order-behind.md) | A sync that brought a removal left an order behind |
| [desk15](bug-desk15-cluster-of-zeros.md) | `tail` left out a log that ended in a cluster of zeros |
| [desk16](bug-desk16-rclone-update.md) | `rclone --update` kept an older upload of the same second |
| [disk1](bug-disk1-full-gateway-does-not-start.md) | A full gateway did not start again |
| [disk2](bug-disk2-unread-while-waiting.md) | One failed read of a waiting file stopped its station's reads |
| [disk3](bug-disk3-refused-save-comes-back.md) | A refused save came back as another disk's version |
| [disk4](bug-disk4-saves-after-a-failed-fsync.md) | Saves were confirmed after a failed fsync |
| [disk5](bug-disk5-scrub-skips-the-outbox.md) | Rot in a held-back file was silent until its original had gone |
| [disk6](bug-disk6-file-counted-after-a-failed-fsync.md) | `send` counted archives whose fsync had failed |
| [disk7](bug-disk7-one-sector-undid-the-orders.md) | One bad sector undid a gateway's orders |
| [disk8](bug-disk8-unstored-order-called-applied.md) | An order that a full card had not stored was shown as applied |
| [disk9](bug-disk9-bad-inode-of-the-cursors.md) | A bad inode of `data/watch` stopped all saving |
| [disk10](bug-disk10-rot-in-the-spending.md) | One bit in the count of spending silenced a gateway |
| [disk11](bug-disk11-read-error-lists-a-gz-twice.md) | A passing read error listed a log beside its `.gz`, in silence |
| [gate1](bug-gate1-deleted-file-vanishes-into-its-copy.md) | A deleted file vanished if the folder had a copy of it |
| [gate2](bug-gate2-merge-overtakes-its-rows.md) | A merged log was hidden before its rows had arrived in the other file |
| [gate3](bug-gate3-second-hard-link.md) | A file's second hard link was never saved |
| [gate4](bug-gate4-commit-in-a-new-log.md) | `sync` missed a commit in a new `-wal` |
| [gate5](bug-gate5-put-and-log-hide-each-other.md) | A log and a file that was put hid each other |
| [gate6](bug-gate6-database-reset-by-cp.md) | A database that was reset with `cp` was hidden |
| [gate7](bug-gate7-tar-names-twice.md) | `put --tar` gave two files one name in silence |
| [gate8](bug-gate8-daily-table-hidden.md) | A daily table with a constant header or footer was hidden by the next |
| [gate9](bug-gate9-power-cut-takes-commits.md) | A power cut took replicated rows out of a database |
| [gate10](bug-gate10-budget-and-power-cuts.md) | A gateway on a power timer never used up its budget |
| [gate11](bug-gate11-deleted-with-unsaved-commits.md) | A database was deleted with unsaved commits |
| [gate12](bug-gate12-wide-rows-cut.md) | Rows of over 4 kB were cut |
| [gate13](bug-gate13-version-aimed-at-another.md) | A small version overtook a bulky file, and hid the one before that |
| [gate14](bug-gate14-live-log-reads-as-its-old-copy.md) | Deleting an old copy made the live log read as that copy |
| [gate15](bug-gate15-merge-in-a-large-folder.md) | In a folder of thousands of files, a merged log was listed twice |
| [gate16](bug-gate16-card-stays-busy.md) | A card stayed busy if the watched folder was a folder on it |
| [gate17](bug-gate17-large-file-stops-looks.md) | One large file stopped all looks |
| [gate18](bug-gate18-restart-during-a-rewrite.md) | A restart during a slow rewrite listed a log twice |
| [gate19](bug-gate19-torn-last-row.md) | A log that ended in a torn row was hidden by the next |
| [gauge8](bug-gauge8-spare-holds-back-a-safer-list.md) | One spare that has not started keeps a mesh on its list of three |
| [hub1](bug-hub1-courier-repeats-rows.md) | A follower repeated rows that a courier brought too |
| [hub2](bug-hub2-last-archive-with-an-address.md) | `remove` took the only archive that could be dialled |
| [hub3](bug-hub3-put-wait-beside-a-loss.md) | `put --wait` succeeded while `saved_lost` stood |
| [hub4](bug-hub4-small-file-never-mended.md) | A small file that had rotted in both copies was never mended |
| [hub5](bug-hub5-log-packed-unseen.md) | A follower missed a log that was compressed while its gateway was off |
| [K1](bug-K1-delta-on-a-lost-base.md) | Deltas on a lost base were confirmed |
| [K2](bug-K2-deleted-before-it-was-sent.md) | `watch-delete` deleted files that no archive had |
| [K3](bug-K3-one-copy-on-the-card.md) | One flipped bit loses a saved file that is not sent |
| [K4](bug-K4-forced-removal-drops-a-write.md) | A forced removal or a restatement dropped a write in silence |
| [K5](bug-K5-retraction-hides-later-deltas.md) | A retraction hid later deltas |
| [K11](bug-K11-log-taken-for-state.md) | A log that is taken for a file of state leaves the listing |
| [K12](bug-K12-sync-exits-0-with-rows-unsent.md) | `sync` exited 0 with rows unsent |
| [K15](bug-K15-later-version-is-a-start.md) | A later version that was only the start of another card's file read as the older |
| [K16](bug-K16-copied-and-truncated.md) | A follower repeated a log that was copied and truncated |
| [K25](bug-K25-old-copy-of-the-same-size.md) | Some S3 clients keep an old copy of the same size |
| [K89](bug-K89-suspect-copy-stays.md) | `get -r` leaves a thief's data in a copy that it refuses |
| [K89](bug-K89-gap-in-a-listing.md) | `ls` listed a file with a gap as whole |
| [K17](bug-K17-write-off-accepts-suspect-data-unshown.md) | `write-off` accepted suspect data that its plan did not show |
| [K18](bug-K18-laptop-has-not-caught-up.md) | A laptop's `sync` exited 0 without catching up |
| [K19](bug-K19-librarian-hides-a-version.md) | A librarian can leave a version out |
| [K20](bug-K20-verify-passes-damage.md) | `verify` exited with 0 on a damaged key log |
| [K21](bug-K21-rescue-from-an-old-or-damaged-folder.md) | `recover read` was silent about an old or damaged folder |
| [K22](bug-K22-object-on-one-archive.md) | An object that only one archive had was left out in silence |
| [K23](bug-K23-lazy-read-omits-a-warning.md) | A lazy read omits a warning of unproved order |
| [K26](bug-K26-late-file-after-256-names.md) | A very late file overwrote a later one |
| [K28](bug-K28-many-starts.md) | Many starts with no link made a false conflict |
| [K29](bug-K29-export-skips-the-check.md) | A restored card exported to a removed laptop |
| [K32](bug-K32-removal-during-an-upgrade.md) | A removal during an upgrade missed the older archives, and `remove` said that all was well |
| [K37](bug-K37-card-confirms-a-guess.md) | A stolen card confirms a guess at a file |
| [K38](bug-K38-catalog-in-the-clear.md) | A passphrase leaves the catalog open |
| [K41](bug-K41-metadata-service-asked-unbidden.md) | The program asks the host's metadata service, unasked |
| [K43](bug-K43-overloaded-archives.md) | Overloaded archives stood still, or closed each other's connections |
| [K44](bug-K44-rewrap-lists-in-memory.md) | The lists of a rewrap are in memory |
| [K45](bug-K45-cold-store-and-memory.md) | An archive with a cold store passed 256 MiB |
| [K46](bug-K46-reads-share-no-budget.md) | A laptop's memory has no bound |
| [K48](bug-K48-archive-that-drips.md) | An archive that drips holds up some reads |
| [K51](bug-K51-ls-waits-for-a-bucket.md) | `ls` hangs while the cold store is down |
| [K52](bug-K52-sync-beside-a-stream.md) | `sync` never ended beside a stream of files |
| [K53](bug-K53-stranger-at-the-same-address.md) | A stranger crowds out an S3 client at its own address |
| [K55](bug-K55-commits-left-behind.md) | Some commits of a database were never saved |
| [K56](bug-K56-repair-waits-for-the-allowance.md) | Repair waited for the allowance |
| [K59](bug-K59-order-for-a-while.md) | An order for a while ended late or early |
| [K62](bug-K62-full-archive-and-sleeper.md) | Repair waits for room, or for an archive that sleeps |
| [K63](bug-K63-rebuild-stops-other-stations.md) | A rebuilt catalog stopped reads of sound stations |
| [K64](bug-K64-card-drops-out.md) | A card that dropped out raised no alert |
| [K67](bug-K67-copies-that-take-no-turns.md) | Two running copies raise no alert until they take turns |
| [K68](bug-K68-put-wait-and-earlier-files.md) | `put --wait` said nothing of earlier files that were held back |
| [K69](bug-K69-older-protocol-sends-nothing.md) | A gateway with an older protocol sends nothing |
| [K71](bug-K71-second-admins-first-archives.md) | If a second admin admits the first archives, nothing is announced |
| [keys1](bug-keys1-removals-put-off-the-erasure.md) | Each later removal began `retire-after` again |
| [keys3](bug-keys3-orders-dropped-with-their-gateway.md) | Orders vanished while their gateway was out |
| [keys4](bug-keys4-earlier-file-on-a-new-card.md) | On a new card, an earlier file overwrote a later one |
| [keys5](bug-keys5-sync-never-mints.md) | After concurrent removals no order could be given |
| [keys6](bug-keys6-librarians-outbox-opens-the-fleet.md) | A librarian's outbox opened every station, past the erasure |
| [keys7](bug-keys7-removal-brings-back-a-wider-invitation.md) | Removing an admin brought back a wider invitation |
| [keys8](bug-keys8-keep-signs-a-thiefs-invitation.md) | `remove ADMIN --keep GUEST` signed an invitation that its plan said would end |
| [keys9](bug-keys9-restatement-voids-staying-admins.md) | A restatement voided the decisions of an admin who stayed |
| [keys10](bug-keys10-command-outlived-its-time.md) | `on-receive` outlived its ten minutes |
| [keys11](bug-keys11-narrowing-loses-to-a-renewal.md) | A narrowing lost to a concurrent renewal |
| [keys12](bug-keys12-last-laptop-that-opens.md) | `remove` retired the last laptop that could open some data |
| [known1](bug-known1-keyless-batch.md) | A batch with no keys let a read give the older version |
| [known2](bug-known2-edit-lost-when-the-log-leaves.md) | An edit far back was lost when the log left the folder |
| [known3](bug-known3-orphan-whose-file-has-left.md) | `sync` confirmed an orphan whose file had left the folder |
| [known4](bug-known4-one-bit-twenty-files.md) | One rotten bit lost many unsent files |
| [lazy1](bug-lazy1-pin-without-a-base.md) | A pin succeeded without a delta's base |
| [lazy2](bug-lazy2-undo-by-name-goes-by-old-names.md) | `retract --undo NAME` restored only the versions that the laptop had listed |
| [lazy3](bug-lazy3-verdict-beside-a-gap.md) | One listing during a backlog hid a file from that laptop for good |
| [lazy4](bug-lazy4-shared-rows-forgotten.md) | One listing during a backlog ended the warning of shared rows |
| [lazy6](bug-lazy6-log-hidden-behind-a-backlog.md) | A log was taken for overwritten while its true successor was backlog |
| [lazy7](bug-lazy7-old-name-points-to-another-file.md) | With a librarian, an old name pointed to another file |
| [lazy8](bug-lazy8-pin-of-a-branch.md) | A pin of an old card's file kept nothing |
| [lazy9](bug-lazy9-rolling-log-not-found.md) | A trimmed log was "not found", and its copy was deleted |
| [lazy10](bug-lazy10-merge-brings-back-retracted-rows.md) | A trim or a merge brought retracted rows back |
| [lazy11](bug-lazy11-copy-and-truncate-behind-a-backlog.md) | A rotation by copying hid the last rotation behind a backlog |
| [lead1](bug-lead1-cursor-outgrows-its-slot.md) | One cursor outgrew its slot, and no watched file was saved |
| [lead2](bug-lead2-short-runs-never-erase.md) | An archive with short runs never erased |
| [lead3](bug-lead3-rows-lost-at-a-rotation.md) | A follower lost the rows before each rotation |
| [lead4](bug-lead4-local-time-taken-for-utc.md) | Python took a local time for UTC |
| [lead5](bug-lead5-keep-later-outlives-its-undo.md) | `--keep-later` outlived its `--undo` |
| [lead6](bug-lead6-put-behind-a-renamed-file.md) | Another card's `put` was "not found" |
| [lead7](bug-lead7-retract-by-name-with-no-link.md) | `retract NAME` with no link hid the good version |
| [lead8](bug-lead8-burst-and-trim.md) | A burst and a trim between two looks hid replicated rows |
| [lead9](bug-lead9-restored-laptop-publishes.md) | A restored laptop published to a removed one |
| [lead10](bug-lead10-second-first-list.md) | A restored founder began a second first list |
| [lead11](bug-lead11-wrong-clock-skips-thirty-days.md) | One wrong clock skips the 30 days of shares |
| [lead12](bug-lead12-no-latest-version.md) | s3fs with `version_aware` left out a doubtful file |
| [lead13](bug-lead13-identical-days-become-one.md) | `--watch-delete` made one file of identical days |
| [lead14](bug-lead14-guest-opens-a-gateway-that-lost-its-name.md) | A guest went on opening a gateway that had lost its name |
| [lead15](bug-lead15-s3fs-omits-a-station.md) | s3fs left out a station that had a loss |
| [lead16](bug-lead16-another-laptops-mirror.md) | Another laptop's mirror kept a rotated log twice |
| [lead17](bug-lead17-removal-beside-a-restatement.md) | A removal beside a restatement made a whole history suspect |
| [lead18](bug-lead18-sure-on-an-outcasts-word.md) | An archive stayed sure on the word of one that was forced out |
| [left1](bug-left1-last-row-only-alerts.md) | A last row with no ending is lost at a truncation |
| [left2](bug-left2-large-table-lost-in-waiting.md) | A table of over 1 MiB is lost while it waits |
| [left3](bug-left3-rescue-from-a-folder-that-is-behind.md) | A rescue from a folder that is behind exits 0 |
| [left4](bug-left4-rotation-between-two-connections.md) | An S3 client with several connections misses a rotated log |
| [left5](bug-left5-page-of-one-key.md) | A page of one key lets another client miss a file |
| [left6](bug-left6-dot-in-a-name-through-s3.md) | An S3 client's pattern misses a log with a dot in its name |
| [left7](bug-left7-python-reader-ignores-a-write-off.md) | The Python reader ignores the write-off of an abandoned backlog |
| [left8](bug-left8-fork-waits-for-the-allowance.md) | The repair of a fork's second side waits for the allowance |
| [left9](bug-left9-logger-with-a-slow-clock.md) | A logger with a slow clock has every upload refused |
| [left10](bug-left10-tar-of-files-that-are-being-written.md) | `put --tar` gives two new files one name |
| [left12](bug-left12-copied-and-deleted-under-another-name.md) | A log that is copied and deleted is listed twice |
| [left13](bug-left13-whole-copy-and-go-betweens.md) | A whole copy fetches nothing through a go-between |
| [left15](bug-left15-history-sent-to-a-restarted-keeper.md) | A keeper that restarts has a gateway send its history again |
| [left16](bug-left16-wiped-gateway-that-keeps-all.md) | A wiped gateway with `--keep all` stays in conflict |
| [left17](bug-left17-forced-removal-takes-no-turn.md) | A plain removal counts on an archive that is being forced out |
| [left18](bug-left18-sector-of-zeros-in-the-keys.md) | `verify` passes a sector of zeros after a lost index |
| [left19](bug-left19-wal-deleted-before-a-restart.md) | A restart takes commits from a database whose log has gone |
| [left20](bug-left20-follower-repeats-without-proof.md) | A follower repeats rows that the listing has once |
| [left21](bug-left21-base-kept-once-on-a-full-card.md) | Damage to a base on a full card costs its deltas |
| [left22](bug-left22-courier-confirms-no-delta.md) | A courier never confirms a delta whose base went earlier |
| [left23](bug-left23-one-archives-word-on-a-base.md) | A delta is confirmed on one archive's word |
| [left24](bug-left24-database-with-more-commits.md) | A database with more commits hides the one that it is copied over |
| [left25](bug-left25-restored-founder-makes-a-second-mesh.md) | A restored founder makes a second mesh |
| [left26](bug-left26-lost-log-is-not-saved-again.md) | A watched log that every archive lost is not saved again |
| [left27](bug-left27-corrected-log-is-listed-twice.md) | A log with one corrected row is listed twice |
| [well1](bug-well1-courier-never-mends-a-watched-file.md) | A courier never mends a watched file whose base is lost |
| [well2](bug-well2-dark-archive-hides-a-last-copy.md) | One dark archive keeps a laptop from sending its last copy |
| [well3](bug-well3-only-a-keeper-takes-a-last-copy.md) | Under shares, only a keeper takes a last copy |
| [well4](bug-well4-retracted-part-is-saved-again.md) | A retracted part is saved again |
| [well5](bug-well5-follower-repeats-a-log-that-is-saved-again.md) | A follower repeats a log that is saved again |
| [well6](bug-well6-compressed-log-is-not-saved-again.md) | A compressed log is not saved again |
| [left28](bug-left28-orphan-of-a-missing-file-is-forgotten.md) | An orphan whose file was leaving the folder was told of only once |
| [left29](bug-left29-sync-blames-the-budget.md) | A `sync` blamed a budget that there was not |
| [loss1](bug-loss1-held-orphan.md) | `--watch-delete` deleted an orphan that had been held |
| [loss2](bug-loss2-orphan-left-before-the-sync.md) | `sync` exited 0 beside an orphan that had left before it began |
| [loss3](bug-loss3-database-parted-from-its-wal.md) | A restart took commits from a database that had left its `-wal` |
| [loss4](bug-loss4-waiting-file-dropped.md) | A large file that awaited its turn was dropped |
| [loss5](bug-loss5-rotated-orphan.md) | `--watch-delete` deleted an orphan that had been rotated |
| [loss6](bug-loss6-like-ends-take-a-name.md) | A later file with the same end took a confirmed file's name away |
| [loss7](bug-loss7-like-ends-renamed-for-ever.md) | Two files with like ends were renamed for ever |
| [loss8](bug-loss8-file-named-like-a-side-file.md) | A plain file that was named like a side file was never saved |
| [loss9](bug-loss9-no-room-for-a-second-copy.md) | A small change to a large unsent file was refused |
| [loss10](bug-loss10-deleted-though-lost.md) | `watch-delete` deleted the last copy of a file known to be lost |
| [loss11](bug-loss11-live-logs-saved-again.md) | Unrelated rot had `watch-delete` save live logs again |
| [oper1](bug-oper1-receipts-of-a-retired-archive.md) | A courier's visits stopped once an archive was retired |
| [oper2](bug-oper2-slow-clock-ended-no-data.md) | A boot with a slow clock ended `no_data` |
| [oper3](bug-oper3-restatement-keeps-the-thief.md) | `recover restate --without STATION` kept the stolen replacement |
| [oper4](bug-oper4-sync-on-a-spent-budget.md) | `sync` never ended on a spent budget |
| [oper5](bug-oper5-slow-clock-renewed-the-budget.md) | Each boot with a slow clock renewed the budget |
| [oper6](bug-oper6-last-archive-with-an-address.md) | `remove` took the last archive with an address |
| [oper7](bug-oper7-budget-on-an-archive.md) | An archive's monthly budget bounded nothing |
| [oper8](bug-oper8-sync-within-on-receive.md) | A `sync` within `on-receive` blocked every sync |
| [oper9](bug-oper9-second-rescue-spoils-the-first.md) | A second rescue spoilt the first |
| [oper10](bug-oper10-other-version-not-passed-on.md) | A laptop never heard of `other_version` |
| [oper11](bug-oper11-list-in-one-string.md) | A list of patterns in one string matched nothing |
| [oper12](bug-oper12-phrase-saved-on-windows.md) | A phrase or a ticket that Windows had saved was called wrong |
| [oper13](bug-oper13-retiring-strands-unsent-files.md) | Retiring a gateway stranded its unsent files in silence |
| [oper14](bug-oper14-rate-limit-of-zero.md) | `rate-limit = 0` stopped a gateway with no alert |
| [oper15](bug-oper15-up-to-ignored-sent-files.md) | `export --up-to` ignored sent files |
| [ops1](bug-ops1-rotation-brings-back-retracted-rows.md) | A rotation on a replaced gateway brought retracted rows back |
| [ops2](bug-ops2-edit-brings-back-retracted-rows.md) | A logger's edit brought retracted rows back |
| [ops3](bug-ops3-one-lost-row-hides-a-history.md) | One rotten row hid all of a log's earlier rows |
| [ops4](bug-ops4-rescue-drops-a-whole-log.md) | One bad bit costs a rescue a whole log |
| [ops5](bug-ops5-python-reader-misses-announced-data.md) | The Python reader exits 0 without announced data |
| [ops6](bug-ops6-log-begun-again-during-an-upgrade.md) | A log that was begun again during an upgrade lost or repeated rows |
| [ops7](bug-ops7-python-reader-and-a-merged-heir.md) | The Python reader wrote a merged log twice |
| [ops8](bug-ops8-healed-archive-called-damaged.md) | `recover read` called a healed archive damaged |
| [ops9](bug-ops9-dry-days-vanish.md) | Twelve dry days vanished when a gateway was replaced |
| [ops10](bug-ops10-renamed-log-behind-a-camera.md) | A replaced gateway beside a camera listed a renamed log twice |
| [ops12](bug-ops12-retract-hides-nothing.md) | `retract` succeeded and hid nothing |
| [ops13](bug-ops13-verify-skips-files.md) | `verify` skipped several kinds of file |
| [port3](bug-port3-spooled-rows-twice.md) | Files of one row stayed listed after a merge |
| [port4](bug-port4-compressed-export-is-stale.md) | A compressed file read as the one before |
| [port5](bug-port5-compressed-twin-never-saved.md) | One gauge's compressed file passed for another's copy |
| [port6](bug-port6-merge-hides-equals.md) | One merge hid every equal file |
| [port7](bug-port7-ways-to-merge.md) | Common ways of merging listed a day twice |
| [port10](bug-port10-later-equal-takes-a-name.md) | A deleted table was taken to have moved to a later equal |
| [port11](bug-port11-uploaded-wal-spoils-the-database.md) | An uploaded `-wal` spoilt the next database |
| [port12](bug-port12-tar-cut-short.md) | A tar of text was cut at its last line |
| [port13](bug-port13-padded-state-never-saved.md) | A file of state that was padded with zeros was never saved |
| [port17](bug-port17-rows-lost-in-waiting.md) | A table was lost in silence while it awaited its turn |
| [port18](bug-port18-unfinished-for-good.md) | A log that was emptied between two large parts was refused for good |
| [port19](bug-port19-merged-while-it-waits.md) | A table that is merged while it waits is listed twice |
| [port1](bug-port1-glob-then-pandas.md) | pandas and DuckDB missed a log that was rotated after a `glob` |
| [port2](bug-port2-merged-between-two-reads.md) | Python gave a day twice if it was merged between two reads |
| [port8](bug-port8-moved-mirror.md) | A mirror that was moved kept a renamed log twice |
| [port9](bug-port9-slow-reply-ends-a-lease.md) | An S3 query failed if one file took over ten seconds |
| [port14](bug-port14-short-rotated-copy.md) | A rotated copy stayed short if its last rows came late |
| [port15](bug-port15-copy-with-a-gap.md) | A copy with a gap stayed beside the renamed log |
| [port16](bug-port16-unpin-erases-another-pin.md) | `unpin` of a live log erased an earlier file that had its own pin |
| [record1](bug-record1-log-merged-during-a-read.md) | `get -r` dropped a log that was merged during the read |
| [record3](bug-record3-sync-gives-up-beside-one-dark-archive.md) | With `copies 3`, `sync` said that too few archives were in reach, though seven of eight answered |
| [record6](bug-record6-head-across-keepers.md) | New keepers stop followers, `--arrived-since` and the librarian |
| [record7](bug-record7-rows-twice-after-a-merge.md) | After a merge and a `sync`, a day's rows were listed twice |
| [record8](bug-record8-log-beside-its-gz-after-a-short-run.md) | A log and its `.gz` were both listed after a short run |
| [reef2](bug-dead-archive-could-not-be-removed.md) | The dead one of three archives could not be removed without force |
| [rows1](bug-rows1-declared-name-lists-old-versions.md) | An upgrade listed each version of a declared name |
| [rows2](bug-rows2-each-backup-listed.md) | Each backup of a database stayed listed |
| [rows3](bug-rows3-vacuum-lists-twice.md) | A `VACUUM` listed a database twice |
| [rows4](bug-rows4-merge-beside-sixteen-logs.md) | A merge beside sixteen live logs was missed |
| [rows5](bug-rows5-copied-and-deleted.md) | A log that was put away with `cp` and `rm` was served twice |
| [rows6](bug-rows6-restored-card-doubles-a-database.md) | A restored card listed a database twice |
| [rows7](bug-rows7-interrupted-mirror.md) | An interrupted `get -r` kept a merged log twice |
| [rows8](bug-rows8-follower-drops-rows-after-a-reboot.md) | A follower dropped the rows of a logger whose clock began again |
| [rows9](bug-rows9-mirror-keeps-merged-days.md) | A mirror kept the days that an earlier release had merged |
| [rows10](bug-rows10-daily-database-hidden.md) | A day's database hid the last day's |
| [rows11](bug-rows11-clock-gone-back.md) | A log that only grew was a conflict after its clock went back |
| [rows12](bug-rows12-dry-days-vanish.md) | Dry days vanished into an old file |
| [rows13](bug-rows13-delaycompress-doubles-dry-days.md) | `delaycompress` doubled dry days |
| [rows14](bug-rows14-hard-link-doubles-a-log.md) | A log with a second hard link was listed twice |
| [rows15](bug-rows15-dated-header.md) | A header with two dates passed for a shared row |
| [rows16](bug-rows16-earlier-laptop-loses-pictures.md) | An earlier laptop left out an upgraded gateway's pictures |
| [rows17](bug-rows17-undated-log-between-cards.md) | An undated log that was rotated between two cards was served twice |
| [share1](bug-share1-rewrap-ends-unproved.md) | "0 to rewrap" while a station has been rewrapped nowhere |
| [share2](bug-share2-rescue-takes-a-fork-for-the-tip.md) | `recover read` writes an old version and exits 0 |
| [share3](bug-share3-run-announced-in-pieces.md) | `sync` exits 3 for ever in a healthy mesh with shares |
| [share4](bug-share4-whole-copy-lacks-a-station.md) | A laptop with `--keep all` is `ready` without a station's data |
| [share5](bug-share5-wiped-gateway-never-shown.md) | A wiped gateway's next version is a conflict for ever |
| [share6](bug-share6-home-never-catches-up.md) | A new home server never catches up |
| [share7](bug-share7-sleeping-home-keeps-seals.md) | A home server that slept through a rewrap keeps its old seals |
| [share8](bug-share8-offline-remove-after-copies-all.md) | After `copies all`, an offline removal trusted nothing |
| [share9](bug-share9-stand-in-and-the-allowance.md) | A file within its allowance waited for a dark keeper |
| [share10](bug-share10-import-and-the-allowance.md) | An archive that was no keeper refused a courier's file |
| [share11](bug-share11-welcome-waits-in-vain.md) | A gateway with a new card sends nothing for minutes |
| [share12](bug-share12-recover-keys-misses-homes.md) | `recover keys` misses what only home servers hold |
| [share13](bug-share13-no-orders-from-a-full-archive.md) | An idle gateway takes no order from a full archive |
| [spec1](bug-spec1-rot-in-a-real-bucket.md) | Rot in a real bucket is never mended, and stops the scrub |
| [spec2](bug-spec2-dead-address-of-a-name.md) | One dead address of a name stops all sending |
| [spec3](bug-spec3-several-logs-in-one-gzip.md) | Several logs in one gzip were spliced |
| [spec4](bug-spec4-bind-mounted-database.md) | A bind-mounted database was saved without its log |
| [spec5](bug-spec5-old-log-spoils-the-next.md) | An old `-wal` spoilt the next database |
| [spec6](bug-spec6-one-long-chunk.md) | An upload in one chunk was held whole in memory |
| [spec7](bug-spec7-slow-clock-refuses-uploads.md) | A gateway with a slow clock refused every upload |
| [spec9](bug-spec9-saved-in-mid-commit.md) | A database that left with its journal was saved in mid-commit |
| [spec10](bug-spec10-packed-archive-never-saved.md) | The packed archive of an overwritten name was never saved |
| [spec11](bug-spec11-service-needed-the-roster-file.md) | The service did not start without `identity/roster` |
| [spec12](bug-spec12-bucket-loses-its-landmark.md) | A bucket that loses its landmark is down for ever |
| [spec13](bug-spec13-csv-taken-for-tob.md) | A CSV that began with `"TOB` was cut in mid-row |
| [stress1](bug-stress1-wait-outlives-a-removal.md) | `sync` hung if its gateway was removed before the announcement |
| [stress2](bug-stress2-storm-ends-the-wait.md) | In a storm, `sync` said that too few archives were in reach |
| [stress3](bug-stress3-no-file-descriptors.md) | A moment without file descriptors stopped a node for good |
| [stress4](bug-stress4-large-folder.md) | Memory grows with the watched folder |
| [stress5](bug-stress5-blind-after-a-restart.md) | Live logs went unwatched after a restart |
| [stress6](bug-stress6-honest-retractions-flood-the-roster.md) | Two honest retractions flooded the roster |
| [stress7](bug-stress7-one-broken-link.md) | `sync` exited with 3 beside one broken link between archives |
| [stress8](bug-stress8-key-and-its-spare.md) | One bad bit in a key stopped every start, though its spare was intact |
| [stress9](bug-stress9-homes-count-for-nothing.md) | After a power cut, no gateway drained with a third of the archives dark |
| [stress10](bug-stress10-proofs-pile-up.md) | A gateway's memory grew with the backlog that it drained |
| [tide1](bug-tide1-removes-at-once.md) | Removals that ran at once took every copy |
| [tide2](bug-tide2-delta-beside-dark-holders.md) | Under shares, a delta is given up while its base's holders are dark |
| [tide3](bug-tide3-base-on-the-wrong-side.md) | A fork's other side passed for a delta's base |
| [tide4](bug-tide4-pattern-follows-its-base.md) | A file listed in `priority-normal` waited behind its last version |
| [tide5](bug-tide5-import-confirms-too-soon.md) | `import` succeeded before its objects were announced |
| [tide6](bug-tide6-split-passes-for-a-loss.md) | A split passed for a loss, and its cure confirmed the write |
| [tide7](bug-tide7-old-card-ends-a-doubt.md) | An old card ended the doubt of a forced removal |
| [tide8](bug-tide8-laptop-keeps-the-last-copy.md) | A laptop never sent its own file again |
| [tide9](bug-tide9-history-sent-again.md) | An outage had a gateway send its history again |
| [tide10](bug-tide10-uploads-pass-the-room.md) | Uploads at once took an archive past its room |
| [tide11](bug-tide11-two-admins-retire-archives.md) | Two admins each counted on the archive that the other removed |
| [tide12](bug-tide12-retired-beside-unsent-files.md) | A gateway was retired beside unsent files |
| [tide13](bug-tide13-stretch-on-two-homes.md) | Writes on two home servers were never announced |
| [user1](bug-user1-trust-before-drops-a-zone.md) | `--trust-before` dropped a time zone |
| [user2](bug-user2-second-remove-hits-the-replacement.md) | The advice to run `remove NAME` again removed the replacement |
| [user3](bug-user3-put-saves-the-keys.md) | `put` of a home folder published the machine's keys |
| [user4](bug-user4-cure-for-a-copied-card.md) | The cure for a copied card deleted held-back files |
| [user5](bug-user5-other-copy-ended-cloned.md) | One copy's sync ended the other's `cloned` |
| [user6](bug-user6-theft-alerts-reach-no-archive.md) | No archive told of an unanswered theft |
| [user7](bug-user7-braces-match-nothing.md) | A pattern with braces in a setting matched nothing |
| [user8](bug-user8-folder-declares-nothing.md) | `watch-logs = ["daily"]` declared nothing |
| [user9](bug-user9-flapping-station-hid-an-alert.md) | One station's alert was never told while another's came and went |
| [user10](bug-user10-deaf-to-ipv6.md) | An archive with a host's name listens only on IPv4 |
| [user11](bug-user11-ticket-in-a-mail.md) | No ticket survived a mail's body |
| [user12](bug-user12-passphrase-with-a-bom.md) | A byte order mark became part of a passphrase |
| [user13](bug-user13-time-before-1970.md) | A time before 1970 became the present |
| [user14](bug-user14-unread-log-stops-saving.md) | A log that nobody read stopped all saving |
| [user15](bug-user15-two-requests-with-one-key.md) | Two requests with one key became one station |
| [user16](bug-user16-old-log-after-put.md) | `get -r` laid an old `-wal` over a database that was put |
| [user17](bug-user17-duckdb-log.md) | A DuckDB database had rows twice in a mirror |
| [user18](bug-user18-cure-for-a-failing-card.md) | The cure for a failing card threw away intact files |
| [user19](bug-user19-write-off-blamed-the-archives.md) | `write-off` on a gateway blamed the archives |
| [user20](bug-user20-suspect-version-cannot-be-retracted.md) | The handbook's step for a thief's rows never ended |
| [user21](bug-user21-replacement-hides-a-suspect-log.md) | A replacement's log hid a suspect one in silence |
| [user22](bug-user22-remove-of-a-replaced-station.md) | `remove STATION` removed a long-dead gateway again, and left the thief in |
| [user23](bug-user23-sync-interval-of-zero.md) | `sync-interval = 0` synced without a pause |
| [W212](bug-W212-copies-of-copies.md) | A follower repeated the rows of restored cards |
| [back1](bug-back1-retracted-rows-in-a-copy.md) | Retracted rows come back in a copy |
| [back2](bug-back2-large-file-cut-short.md) | A rescue writes nothing of a large file that is cut short |
| [weir1](bug-weir1-one-reading-hidden.md) | A file of one reading was taken to be merged into another gauge's log |
| [weir2](bug-weir2-like-table-hides-a-day.md) | One like table hid a day's database |
| [weir3](bug-weir3-state-database-floods.md) | A database of latest values was listed at each commit |
| [weir4](bug-weir4-linked-report-never-saved.md) | A second link to a text file was never saved |
| [weir5](bug-weir5-renamed-table.md) | A renamed table listed its database twice |
| [weir6](bug-weir6-write-off-lets-a-lost-log-go.md) | A `write-off` let `watch-delete` delete the only copy of a log |
| [weir7](bug-weir7-compressed-twice.md) | A log that was compressed a second time was listed twice |
| [weir8](bug-weir8-log-vanishes-into-a-twin.md) | A deleted log vanished into another gauge's equal table |
| [wire1](bug-wire1-days-that-share-a-row.md) | Days that shared their midnight row hid each other |
| [wire2](bug-wire2-hourly-table-taken-for-state.md) | An hourly table was taken for state, if its times had no colon |
| [wire3](bug-wire3-header-in-another-alphabet.md) | A header in another alphabet was taken for a row |
| [wire4](bug-wire4-two-keys-one-name.md) | S3 gave two keys one name |
| [wire5](bug-wire5-tar-drops-hard-links.md) | `put --tar` dropped hard links and exited with 0 |
| [wire6](bug-wire6-case-beyond-ascii.md) | Case mattered in patterns beyond ASCII |
| [wire7](bug-wire7-exact-name-hides-a-station.md) | `tail '*/level'` left out a station |
| [wire8](bug-wire8-packed-and-then-emptied.md) | A log that was compressed, and emptied some seconds later, was listed twice in silence |
| [wire9](bug-wire9-saved-again-by-a-spreadsheet.md) | A log that a spreadsheet saved again was listed twice in silence |
| [wire10](bug-wire10-log-that-grows-before-its-closing-line.md) | A GPX, XML or JSON log was wrong under every setting |
| [wire11](bug-wire11-wide-binary-table.md) | A binary log with a long header was hidden by the next |
| [wire12](bug-wire12-relative-passphrase-file.md) | Python could not use a relative passphrase file |
| [wire13](bug-wire13-example-cuts-rows.md) | `rows_to_sqlite.py` cut rows short |
| [wire14](bug-wire14-return-in-a-key.md) | A key with a carriage return was listed as another |
| [wire15](bug-wire15-upload-under-a-stuck-clock.md) | rclone kept an old upload under a stuck clock |
| [wire16](bug-wire16-broken-uploads-stop-all.md) | 256 broken uploads stopped all others for a day |
| [wire17](bug-wire17-resumed-upload.md) | A resumed upload replaced a file with its end |
| [wire18](bug-wire18-dot-in-a-name.md) | The pattern for a rotating log missed one with a dot in its name |
| [wire19](bug-wire19-last-row-of-a-file-that-leaves.md) | A last row with no ending was lost when its file left |
| [wire20](bug-wire20-all-rows-in-memory.md) | `tail` held every file's rows in memory at once |
| [wire21](bug-wire21-long-put-hides-a-log.md) | A long `put` hid a watched log |
| [wire22](bug-wire22-edit-that-keeps-the-time.md) | `get -r` kept a copy that was edited with its time kept |
| [wire23](bug-wire23-put-of-a-dot.md) | `put card/.` named files unlike `cp` |
| [wire24](bug-wire24-merged-rows-repeated.md) | A follower repeated a day's rows when they were merged |
| [wire25](bug-wire25-utf16-merge.md) | A UTF-16 log that was added to another was listed twice |
| [wire26](bug-wire26-copy-and-truncate-of-named-rows.md) | A rotation by copying doubled a log whose rows begin with a word |
| [wire27](bug-wire27-database-moved-out-while-off.md) | A database that was moved out while the gateway was off was hidden |
| [wire28](bug-wire28-utf16-log-cut-in-mid-character.md) | A trimmed UTF-16 log was cut in mid-character |
| [yard1](bug-yard1-thief-removes-its-own-gateway.md) | A gateway that a thief admitted and removed again stayed trusted |
| [yard2](bug-yard2-restatement-trusts-in-silence.md) | A restatement trusted a stolen gateway in silence |
| [yard3](bug-yard3-couriers-backlog-stranded.md) | Retiring a courier's gateway stranded its backlog |
| [yard4](bug-yard4-leaving-admin-makes-conflicts.md) | An admin who left put a replaced station in conflict |
| [yard5](bug-yard5-laptop-retires-itself.md) | A laptop that retired itself made its files suspect |
| [yard6](bug-yard6-rescue-after-a-write-off.md) | `recover read` called every archive incomplete after a write-off |
| [yard7](bug-yard7-retired-gateway-exports-unchecked.md) | A retired gateway exported to a removed laptop |
| [yard8](bug-yard8-removal-unheard.md) | `removal_unheard` ignored couriers and restarts |
| [yard9](bug-yard9-export-with-the-node-stopped.md) | `export` left new rows behind if the node had stopped |
| [yard10](bug-yard10-proxy-with-a-login.md) | A proxy with a login was accepted, and its password logged |
| [yard11](bug-yard11-restart-forgets-a-backlog.md) | Restarted archives let a gateway retire with held-back files |
| [K49](bug-K49-one-loss-stops-every-listing.md) | One gateway's loss stops listings of the whole mesh |
| [reef4](bug-reef4-rescue-after-archives-were-put-out.md) | A rescue was silent about archives that were put out |
| [quay3](bug-quay3-mirror-keeps-a-compressed-copy.md) | A mirror kept each compressed copy that had left the listing |
| [quay4](bug-quay4-compressed-bytes-as-rows.md) | `tail` printed small compressed files as rows |
| [quay5](bug-quay5-python-reader-writes-a-staged-log-twice.md) | The Python reader wrote a staged log twice |
| [quay11](bug-quay11-rotation-after-the-first-opening.md) | Python missed a log that was rotated after its first opening |
| [K50](bug-K50-ls-is-slow-after-a-wipe.md) | `ls` is slow for good after a wipe |
| [lock1, lock2](bug-lock1-lock2-compressed-files-and-their-order.md) | A follower lost or repeated the rows of compressed files |
| [lock3](bug-lock3-original-of-a-retracted-copy.md) | S3 refused the original of a retracted copy |
| [lock4](bug-lock4-each-read-fetches-retracted-pictures.md) | Each read fetched every retracted picture |
| [lock5](bug-lock5-retracted-upload-is-no-source.md) | The rows of a retracted upload come back in a copy |
| [lock6](bug-lock6-backup-of-a-log-with-a-retracted-part.md) | A follower printed a whole backup of a log with a retracted part |
| [lock7](bug-lock7-compressed-log-that-begins-alike.md) | A follower leaves out a compressed log that begins as another does |
| [lock8](bug-lock8-settled-half-row-and-a-rename.md) | S3 refused a settled half row again at each rename |
| [lock9](bug-lock9-listing-for-each-compressed-log.md) | A follower stood still over many compressed logs |
| [lock10](bug-lock10-refused-at-each-poll.md) | Python refused a log at each poll after a merge |
| [lock11](bug-lock11-new-file-waits-for-a-retracted-part.md) | A new file waited for an old retracted part |
| [lock12](bug-lock12-compressed-log-with-a-passing-name.md) | A follower misses a compressed log that had a passing name |
| [lock13](bug-lock13-bundle-of-undated-logs.md) | A follower printed a bundle of undated logs again |
| [K10](bug-K10-write-on-the-small-side.md) | Readers miss a replicated write on the small side of a split |
| [K54](bug-K54-two-failures-under-wine.md) | Two failures under wine |
| [K90](bug-K90-swapped-ticket.md) | Whoever swaps a ticket or a request gets the data |
| [K33](bug-K33-backdated-removal.md) | A removed admin backdates a removal |
| [K34](bug-K34-thiefs-archives-sign.md) | A thief's archives sign for a write |
| [K35](bug-K35-thiefs-gateway-is-a-station.md) | A thief's gateway is read as a station |
| [K47](bug-K47-junk-records-stay.md) | A thief's junk records stay for good |
| [K30](bug-K30-one-archive-hides-a-removal.md) | One archive keeps a removal from a gateway |
| [K39](bug-K39-guest-beside-slow-clocks.md) | A guest reads past its expiry beside slow clocks |
| [K61](bug-K61-honest-file-in-a-thiefs-batch.md) | An honest file shares a thief's batch |
| [K65](bug-K65-trust-before-and-late-data.md) | `--trust-before` refuses honest data that came late |
| [K66](bug-K66-thief-ends-an-admins-decisions.md) | A thief ends an honest admin's decisions |
| [K57](bug-K57-lost-restatement.md) | A lost restatement stops a gateway |
| [K60](bug-K60-conflict-outlasts-a-write.md) | A conflict outlasts the next write |
| [K27](bug-K27-order-under-the-floor.md) | A restored laptop's order counts as ended |
| [K70](bug-K70-envelopes-beyond-their-room.md) | Honest envelopes beyond their room do not spread |
| [dyke1](bug-dyke1-log-compressed-during-an-upgrade.md) | A log that is compressed during an upgrade loses rows |
| [T48](bug-T48-old-card-repeats-an-order.md) | A card that is put back carries out an order again |
| [bank1](bug-bank1-database-unread-while-it-waits.md) | A database was not read while its snapshot waited |
| [bank2](bug-bank2-latest-values-listed-at-each-commit.md) | A long table of latest values is listed at each commit |
| [bank3](bug-bank3-rows-with-new-ids-listed-at-each-commit.md) | Rows that get new ids are listed at each commit |
| [bank4](bug-bank4-waiting-snapshot-is-dropped.md) | A waiting snapshot was dropped when its database was made again |
| [bank5](bug-bank5-database-that-was-only-read.md) | A database that was only read waited for ever |
| [bank6](bug-bank6-copy-that-keeps-its-time.md) | A copy that keeps its time is listed twice |
| [bank7](bug-bank7-rows-behind-a-half-packed-piece.md) | Rows behind a half-packed piece are lost in silence |
| [bank8](bug-bank8-two-new-databases-swap-cursors.md) | Two new databases swap cursors for ever |
| [bank9](bug-bank9-column-sums-collide.md) | Days with other record numbers pass for the same |
| [bank10](bug-bank10-fourth-table-is-emptied.md) | A fourth table of readings is emptied in silence |
| [crowd1](bug-crowd1-copied-in-a-crowded-folder.md) | What the loggers' model finds in a crowded folder |
| [fresh9](bug-fresh9-announced-file-taken-for-unsent.md) | A retirement took an announced file for unsent |
| [fresh10](bug-fresh10-memory-test-counts-code.md) | A test of memory failed by the size of the debug build's code |
| [pool1](bug-pool1-newcomer-that-has-just-gone.md) | Trying out two newcomers stops a mesh of three |
| [pool2](bug-pool2-power-cut-beside-a-spare.md) | A power cut beside a spare that has never run stops a mesh |
| [pool4](bug-pool4-newcomer-just-after-a-death.md) | A newcomer that starts just after a death stops reads |
| [quay1](bug-quay1-database-keyed-by-time.md) | A database that is keyed by time hid the day before |
| [quay2](bug-quay2-emptied-table.md) | A table of readings that was emptied left the listing |
| [quay6](bug-quay6-staged-log-then-compressed.md) | A log that is put aside, and copied after the next has begun, is listed twice |
| [quay7](bug-quay7-log-of-a-subfolder.md) | A log in a subfolder that is copied under its own name is listed twice |
| [quay8](bug-quay8-merge-by-way-of-a-new-file.md) | A day that was merged by way of a new file was listed twice |
| [quay9](bug-quay9-dry-day-hidden-by-its-twin.md) | One gauge's dry day was hidden by another's |
| [quay10](bug-quay10-two-gauges-swap-cursors.md) | Two gauges' dry days were never saved |
| [quay12](bug-quay12-dry-day-in-anothers-log.md) | A dry day vanished into another gauge's long log |
| [quay13](bug-quay13-open-database-hides-each-batch.md) | An open database hid each day's rows in silence |
| [quay14](bug-quay14-log-taken-for-a-picture.md) | A log whose first line is `P4` was taken for a picture |
| [quay15](bug-quay15-stray-journal.md) | A stray journal keeps other databases from being saved |
| [quay16](bug-quay16-restart-between-merge-and-emptying.md) | A day is listed twice if a restart comes between its merge and its emptying |
| [reef1](bug-reef1-called-off-removal-lands.md) | A removal that was called off landed later |
| [reef3](bug-reef3-removed-before-the-dead-archives.md) | A gateway that was removed before its dead archives read old in silence |
| [reef5](bug-reef5-old-answer-spares-a-later-theft.md) | An old answer spared the question of a later theft |
| [reef6](bug-reef6-laptop-retired-beside-unsent-files.md) | A laptop was retired beside its unsent files |
| [reef7](bug-reef7-keep-deeds-distrusts-a-replacement.md) | `--keep-deeds` made a retired replacement suspect |
| [reef8](bug-reef8-doubt-ends-with-its-author.md) | The doubt of a forced removal ended with its author |
| [reef9](bug-reef9-answer-removes-kept-laptops.md) | Answering for a theft removed the laptops that a restatement had kept |
| [reef10](bug-reef10-answer-takes-trust-away.md) | Answering for a theft took all trust away |
| [reef11](bug-reef11-retired-replacement-turns-suspect.md) | `--not-stolen` trusted nothing of an honest replacement |
| [sluice1](bug-sluice1-finished-removal-blocks-others.md) | A finished removal blocked others once its archive was back |
| [sluice2](bug-sluice2-slow-archive-ends-an-order.md) | One slow archive ends an order at once |
| [sluice3](bug-sluice3-cancellation-stays-on-its-laptop.md) | A cancellation for a removed gateway never leaves its laptop |
| [sluice4](bug-sluice4-expired-order-comes-back.md) | An order whose time was up came back into force |
| [sluice5](bug-sluice5-advice-goes-in-circles.md) | The advice for a removal in doubt went in circles |
| [sluice6](bug-sluice6-forced-retirement-of-a-replacement.md) | `--not-stolen --force` trusts nothing of an honest replacement |
| [spec8](bug-spec8-cold-store-ignores-the-proxy.md) | The cold store ignores the proxy and the rate limit |
| [pool5](bug-pool5-bad-sector-under-the-shelf.md) | A bad sector under the watcher's index is read again at every look |
| [brook1](bug-brook1-days-readings-pass-for-state.md) | A day's readings pass for a table of latest values |
| [brook3](bug-brook3-merged-and-then-renamed.md) | A day that is merged and then renamed is listed twice |
| [brook5](bug-brook5-copied-databases-swap-cursors.md) | Two databases on a copied card swap cursors |
| [brook6](bug-brook6-new-database-takes-anothers-cursor.md) | A new database takes another's cursor |
| [brook7](bug-brook7-false-alert-for-a-copied-log.md) | A false alert for rows that a copy has |
| [brook11](bug-brook11-row-in-two-gzip-members.md) | A follower splits a row between two gzip members |
| [brook13](bug-brook13-follower-repeats-an-images-rows.md) | A follower repeats an image's unsent rows |
| [brook2](bug-brook2-short-log-stands-for-a-whole-day.md) | A short log stands for a whole compressed day |
| [brook4](bug-brook4-follower-repeats-the-year.md) | A follower repeats the year at a merge by way of a new file |
| [brook8](bug-brook8-odd-name-loses-the-seam.md) | A listing beside an odd name misses a moved file |
| [brook9](bug-brook9-odd-name-hides-former-names.md) | An odd name hides the versions of renamed names |
| [fleet1](bug-fleet1-one-object-comes-late.md) | An archive went without one object for nine minutes |
| [brook10](bug-brook10-dry-day-passes-for-a-move.md) | One gauge's dry day passes for another's, moved |
| [brook12](bug-brook12-half-row-that-grows.md) | Half a row loses its warning as it grows |
| [brook15](bug-brook15-edited-while-it-waits.md) | A log that is edited while it waits is listed twice |
| [brook16](bug-brook16-copied-database-with-a-reader.md) | A database that is put away by copying is listed twice |
| [brook17](bug-brook17-next-log-is-lost-meanwhile.md) | The next log is lost while the last one's copy is packed |
| [brook18](bug-brook18-merge-that-is-copied-back.md) | A merge that is copied back is listed twice |
| [long1](bug-long1-eight-seeds-of-the-long-run.md) | Eight seeds of the loggers' model fail |
| [long2](bug-long2-six-more-seeds.md) | Six more seeds of the loggers' model failed |
| [long3](bug-long3-two-more-seeds.md) | Two more seeds of the loggers' model failed |
| [long4](bug-long4-branches-of-one-era.md) | Further seeds of the loggers' model fail |
| [fleet2](bug-fleet2-warning-names-an-unlisted-file.md) | A warning names a file that is not listed |
| [mead1](bug-mead1-death-just-after-newcomers-are-ready.md) | A death just after newcomers are ready stops confirmations |
| [moat1](bug-moat1-slow-archive-and-stale-clock.md) | A slow archive and a stale clock end an order |
| [moat2](bug-moat2-cancellation-is-not-copied-again.md) | A cancellation for a removed gateway is not copied again |
| [leat2](bug-leat2-receipts-for-what-is-lost.md) | A courier carries receipts for what the archives have lost |
| [leat3](bug-leat3-python-reader-after-a-removal.md) | The Python reader fails a whole archive after a removal |
| [sill1](bug-sill1-write-off-saves-a-retracted-part-again.md) | Write off saves a retracted part again |
| [sill2](bug-sill2-copied-database-with-a-commit-is-listed-twice.md) | Copied database with a commit is listed twice |
| [sill3](bug-sill3-one-dry-day-stands-for-a-dry-week.md) | One dry day stands for a dry week |
| [sill4](bug-sill4-orphan-that-is-moved-back.md) | Orphan that is moved back |
| [sill5](bug-sill5-sync-fails-for-a-replaced-orphan.md) | Sync fails for a replaced orphan |
| [sill6](bug-sill6-bad-sector-under-the-shelfs-records.md) | Bad sector under the shelfs records |
| [sill7](bug-sill7-part-that-was-saved-again-cannot-be-retracted.md) | Part that was saved again cannot be retracted |
| [stress31](bug-stress31-archives-hang-up.md) | Archives hung up on each other in a drain of photographs |
