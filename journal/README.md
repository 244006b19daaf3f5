# The journal

One page for each decision that had rivals: the problem, the options with their numbers, what failed, and why
we chose. Pages say so where an option was argued and not measured, and their figures are as of the day they
were written. The designs that lost are in [experiments/](../experiments/README.md), and what was measured
before any of this is in [the research](research.md). [The hard bugs](bugs/README.md) have a page each too.

Each page begins with its status: current, replaced by another page, replaced in part, or a record of runs. That speaks of the decision. The names of files and the constants on a current page may have changed since.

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
| [Quick queries](quick-queries.md) | A librarian notes the times of rows, small files are listed and unpacked side by side, and what a row and a first round cost |
| [Rows are a query](rows.md) | A parser for loggers' text, a table in bounded memory, and a follower that remembers no row |
| [Trials and standbys](trials-and-standbys.md) | A last call before a pass, and telling a power cut from a crash, under an old launcher |
| [Proving confirmed and lost](proving-confirmed-and-lost.md) | A stored proof for each, and a third state for what is not found |
| [A share of time for chores](a-share-of-time-for-chores.md) | Why the mesh collapsed under overload, and what broke the loop |
| [A file's identity](a-files-identity.md) | One type for mount, inode and birth |
| [Keeping what a scan saw](keeping-what-a-scan-saw.md) | Unended rows, the kernel's notifications, and short boots |
| [Tables that stay](tables-that-stay.md) | Which overwritten files stay listed |
| [Free room](free-room.md) | Spare copies count as free, and the logger keeps its part |
| [Rows by evidence](rows-by-evidence.md) | A table's time and header from many rows, and not the first |
| [Shortcuts equal the plain answer](shortcuts-equal-the-plain-answer.md) | Periods, caches, followers and Parquet folders against one property |
| [Every write opens](every-write-opens.md) | Envelopes with every carrier, the last laptop, awaited removals and wills |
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
| [Ends outlast a gateway](ends-outlast-a-gateway.md) | What tells of an order's end stays in the mailbag after its gateway is out, and a laptop reads that before it hands orders down |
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
| [One way to compare sets](one-comparison.md) | Envelopes are compared in parts, as all else is, and why requests are still passed on in four ways |
| [Spreading](spreading.md) | Getting each batch to the other archives |
| [Choosing archives](choosing-archives.md) | Measuring a line with padding, and referring gateways to fast ones |
| [Thin lines](thin-lines.md) | Why home servers collapsed, and one budget for all connections |
| [First copies first](first-copies-first.md) | Further copies wait for uploads, one gauge for every rate, and each rule switched off |
| [One budget](one-budget.md) | Counting what the kernel has had acknowledged, and what each rule for load buys |
| [The scarcest first](scarcest-first.md) | Taking back a long request that keeps scarcer objects waiting |
| [The census](census.md) | Counting runs, on heartbeats that answer our own question |
| [What archives say](chatter.md) | Pledges as claims, and heartbeats that do not grow with the mesh |
| [Three regressions of the national storm](national-regressions.md) | A stale round trip, a slow heartbeat and clerks on thin lines; switches of the failover that gained nothing |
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
| [Ten years, played](ten-years-played.md) | A storm, a theft and reads in an aged mesh, and the floors of a radio's bytes |
| [Two floods](closing-what-was-restated.md) | A restatement closes what it has seen, and pasts share their memory |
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
| [What a read may skip](what-a-read-may-skip.md) | An excerpt takes no ordinal for proof of order, and why no catalog may go by a batch's `prev` |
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
| [Two disks in one era](two-disks-in-one-era.md) | Each disk's end of a file has a name |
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
| [Upgrades, and going back](upgrades-and-going-back.md) | Stopping a program that looks at no version; serving its gateways |

## Knowing that it works

| | |
|---|---|
| [The checks run in lanes](checks-in-lanes.md) | Why the tests run side by side, and what a busy machine does to them |
| [Tests that failed now and then](tests-that-fail-now-and-then.md) | Two bugs of the product, and four tests that rested on luck |
| [An attack on the mends of losses](attack-on-losses.md) | What a tester tried against them, what held, and the choices among its own mends |
| [A second reading, with protocol 5](second-reading-with-protocol-5.md) | Which changed tests had become weaker, and which proofs of no fix hold |
| [A second reading of the last changes](second-reading-of-the-last-changes.md) | Which tests became weaker, which proofs of no fix failed, and what became of each |
| [A second reading for 0.2.0](second-reading-for-0.2.0.md) | Which changed tests still fail on a broken product, and what the shorter manual had lost |
| [An attack on 0.2.0](attack-on-0.2.0.md) | Side ends, orders' ends, waiting writes, rewraps and standbys, tried on real processes |
| [A second reading of rewraps and scrubs](second-reading-of-rewraps-and-scrubs.md) | Whether a seal is erased too soon, rot is missed, or a cancelled order is handed down |
| [The checker](checker.md) | How the lab knows that a promise held |
| [Noticing what got slower](regressions.md) | Two commits in turn, with more rounds only where something looks worse |
| [A flaky fault test](flaky-convergence.md) | Asking for a status kept it from being refreshed |
| [An attack on upgrades from the office](attack-on-upgrades.md) | What a tester found in the launcher and the rollouts, and what held |
| [An attack on seats](attack-on-seats.md) | How few seats let a start miss an announced removal, and what held |
| [The hunts](hunts/README.md) | What testers found in `2e17df333`, and in the fixes that followed it |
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
| [The last check of 0.2.0](last-check-of-0.2.0.md) | What was recorded on the final code, four finds, and what was not checked |
| [The state of the tests](state-of-the-tests.md) | What the long and repeated runs have shown, and what they allow for |
| [The attacks on the fixes](attack-on-the-fixes.md) | What each attack found in the fixes after `3246982c`, and which kinds of fix bred regressions |
| [Playing the bugs](playing-the-bugs.md) | A script for every open bug, and why most of them count as races |
| [A shorter manual](shorter-manual.md) | What was left out of the users' pages, and what trying the recipes found |
| [The fine print](fine-print.md) | The exact bounds and rare cases that the manual no longer lists |
| [A second reading of changed tests](second-reading-of-tests.md) | Which older tests had been loosened, and what was put back |
