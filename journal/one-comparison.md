Status: current

# One way to compare sets

## The problem

A review found four comparisons of digests, and four messages that reach an archive through another. It expected one hash tree and one envelope to save 700 lines.
The four files of comparisons had 791 lines in all, tests included, and most of those choose whom to ask and when. So that figure was out of reach.

## Comparing

Have-lists, books and mailbags were already compared alike: one side sends a digest of each part, and the other answers with what differs. Only envelopes walked a tree.

| Option | |
|---|---|
| Mail takes the tree too. | A new laptop would list every id and then ask for it. For 20,000 pieces that is 1.4 MB and hundreds of round trips more. Computed, and not built. |
| Envelopes take the mail's messages. | Those name a piece by 64 bits. A stolen analyst could sign two envelopes that share them, and keep archives from ever agreeing. Reasoned. |
| One scheduler of pulls. | Mail is pulled from one archive at a time, and paced. Envelopes are keys, so a liar may hold them up for only a second. One of the two would have to give. Reasoned. |
| **Envelopes are compared in parts.** | The tree, its walk and its two wire types go. Have-lists, books and envelopes share `parts.rs`. It saves about 70 lines. |

An archive answers with at most 1,024 ids, so a liar's list takes little memory. Fetching the notes, and choosing the peer, are as they were.

**The cost** is in bytes between archives and laptops, and on no radio. To find one envelope among 24,000 takes under 8 kB in the test, where the tree took about 2 kB by its sums. It takes one round trip, where the tree took four.

A mailbag keeps its 64 fixed parts. They bound its room, and their digests are cached, since descriptions change all the time. Reports have a single digest, which only chooses whom to follow.

## Passing requests on

**This was not built.** The four messages share one line, which finds the connection to the archive. All else differs, each time for a reason that has a test.

| Request | What the go-between does |
|---|---|
| `Probe` | It queues one challenge for each machine, along with gateways' challenges, and puts its own mirror of the have-list before the answer. |
| `PassCall` | It passes back many pieces under the caller's nonce, and drops them if the caller's queue is long. |
| `PassOn` of a query | It makes the query its own, with the table and the deadlines that it has anyway. A slow laptop's reply is never dropped. |
| `PassOn` of rewraps | It checks the signatures, and expects no answer. |

One envelope would nest the same four cases a level deeper. One table for calls and queries would replace about 120 lines by about 105, and needs a limit, a deadline and a rule for long queues of each kind. Both are estimates.

What would delete all four is a tunnel: the go-between relays the bytes of an ordinary TLS connection. Signed responses, mirrored lists and the reports of archives that only dial would go too.
That needs flow control inside a connection, and a new answer to a go-between that stalls. It is a design for a later protocol.
