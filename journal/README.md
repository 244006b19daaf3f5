# The journal

One page for each decision that had rivals: the problem, the options with their numbers, what failed, and why
we chose. Pages say so where an option was argued and not measured, and their figures are as of the day they
were written. The designs that lost are in [experiments/](../experiments/README.md), and what was measured
before any of this is in [RESEARCH.md](../docs/RESEARCH.md).

## From a gateway to three archives

| | |
|---|---|
| [The second format](second-format.md) | Order without clocks, and what an attack on the design found |
| [Lives](lives.md) | Proving the order of versions, and which of forks, twins, eras and shifts still pay |
| [Positions](positions.md) | How an object gets its place in its producer's log |
| [Batch and page](batch-and-page.md) | What one signature covers, and when it is made |
| [Batch size](batch-size.md) | When to cut a batch |
| [The first three copies](first-three-copies.md) | Who sends what to whom, before the receipts |
| [Failover](failover.md) | Leaving an archive that is slow or silent |
| [A cheaper failover](cheaper-failover.md) | Resuming any batch, TCP Fast Open, and what each rule buys |
| [Overload](overload.md) | Staying with an archive when all are busy |
| [Two at once](two-at-once.md) | Why a gateway uploads to one archive at a time |
| [The newest first](newest-first.md) | Overtaking a backlog without splitting the log |
| [Witnesses](witnesses.md) | Why neither a thief nor its archives can keep a removal from a gateway |
| [Long uploads](long-uploads.md) | Resuming a large object after an outage, or at another archive |
| [The last resort](last-resort.md) | When a gateway publishes on one archive's roster |
| [Transport](transport.md) | TCP and TLS 1.3 with raw keys and a window of our own on radios, and not QUIC |
| [Radio bytes](radio-bytes.md) | Every byte of an empty sync, and the packets that an upload can do without |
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
| [The census](census.md) | Counting runs, on heartbeats that answer our own question |
| [Audits](audits.md) | Checking claims, scrubbing, and salvaging what rotted everywhere |
| [Long copies](long-copies.md) | An object that takes minutes to copy goes once, and a slow archive is not accused |
| [Storage](storage.md) | Segments are the truth, and the index is a hint |
| [The outbox's end](damaged-outbox-end.md) | Telling rot from a torn write, and other ways to lose what was confirmed |
| [Cold store](cold-store.md) | Object storage under the store, where "not found" needs a witness |

## Keys and members

| | |
|---|---|
| [Group keys](group-keys.md) | Generations in a grow-only roster, and not MLS |
| [The roster](roster.md) | Judging each record on its own past, cheaply |
| [Administration](administration.md) | What `remove` signs, and how the phrase gets back in |
| [Ending a theft](thefts.md) | Six holes around sound cryptography, and a search for the next |
| [What is trusted after a theft](trust.md) | Cutoffs that rest on proof or stop, and deeds that end with their author |
| [The rewrap](rewrap.md) | Capsules and not keys, with the archives keeping the to-do list |
| [Live writes during a removal](live-writes-during-removal.md) | Dead connections, and a rewrap that held the lock |
| [Cryptography](cryptography.md) | Post-quantum sealing, shared among many objects |
| [Ciphers](ciphers.md) | AES-GCM or ChaCha20-Poly1305: the producer chooses |
| [Compression](compression.md) | Columns of numbers, unasked: half of what zstd makes. Context mixing lost |

## The running node

| | |
|---|---|
| [Threads and memory](threads-and-memory.md) | Four threads on a gateway, and where the bytes go |
| [The engine's lock](engine-lock.md) | Signatures are checked outside it, and a catch-up is paced |
| [Short of processors](short-of-processors.md) | Resting while ticks come late; what the newest first cost; what live writes wait for |
| [The engine's parts](engine-parts.md) | Each owns its state, and none waits for the disk |
| [The command line](command-line.md) | How a command reaches its node; the dashboard |
| [Alerts](alerts.md) | Raised where faults come from, and carried in a bit each |
| [Telling a person](telling.md) | What counts as data, what is usual, and why a storm is one message |
| [The catalog](catalog.md) | Derived, checksummed, and thrown away at the first doubt |
| [Whole answers](whole-answers.md) | One test for every read: ask all but two archives, and stop only for what is known to be missing |
| [One answer](one-answer.md) | One function decides what a name reads as, and its doubts cannot be left behind |
| [Reading fast](reading-speed.md) | Shared queries, and a window that follows the link |
| [The reader's parts](reader-parts.md) | Private state; why a read does not just wait for the follower; long files, a page at a time |
| [Folders](folders.md) | Knowing that a copy is current, with no record beside it |
| [Pins](pins.md) | Reading with no link, and what a thief gains by it |
| [Gathering rows](gathering.md) | Hold them at the end of the outbox, and replace them with one rename; for a minute if the link is up |
| [The watched folder](watched-folder.md) | A file is known by its bytes |
| [Random marks](random-marks.md) | A catalog keeps nothing against which a guess can be checked |
| [By hand](by-hand.md) | Six crates, and why our own few lines stayed |
| [Limits](limits.md) | Bound what is outstanding and not how often; every limit against its busiest honest user |
| [Upgrades](upgrades.md) | Stopping a program that looks at no version; serving its gateways |

## Knowing that it works

| | |
|---|---|
| [The checker](checker.md) | How the lab knows that a promise held |
| [Noticing what got slower](regressions.md) | Two commits in turn, with more rounds only where something looks worse |
| [A flaky fault test](flaky-convergence.md) | Asking for a status kept it from being refreshed |
| [Attacking it](attack.md) | What a stolen key, a stranger and a fuzzer found |
| [A third attack](third-attack.md) | Names that never resolve, and other things that outlasted a thief |
| [Links](links.md) | Slow by exactly as much as they are told; power cuts |
| [The simulator](simulation.md) | A seed replays a run; what 100,000 of them found |
| [Mutants](mutants.md) | Two thousand small changes to `seal`, `roster` and receipts, and which of them no test noticed |
| [Histories of a gateway](histories.md) | Every read by name against a model, and the wrong answers that it found |
| [Every feature together](together.md) | One test of real nodes against one model, and how many known bugs it finds by itself |
| [A hunt on real processes](hunt.md) | What no test had drawn: rot of each small file, laptops that write, odd inputs, and the first release's folders |
| [An outside reader](outside-reader.md) | What someone with only FORMAT.md had to guess |
| [S3's other calls](s3-calls.md) | Metadata, copies and versions with no coordinator, and what is refused |
| [Other machines](platforms.md) | 32 bits, a 7 MB gateway, Windows, and what a 4 GiB object showed |
