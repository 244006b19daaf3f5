# Orders

Status: replaced in part by [orders and old disks](orders-and-old-disks.md) and [ends that outlast a gateway](ends-outlast-a-gateway.md), for how an order ends

## The problem

Nothing went down to a gateway but the roster. To raise a spent budget, or to get rows sooner in a flood, somebody had to drive there. No machine's version showed anywhere.

Whatever carried orders had to work for 10,000 gateways, under shares, with a third of the archives dark, on a spent budget, and by courier. It could add nothing to the roster or to a gateway's memory, and nothing to the drain.
The options below were argued, and only the chosen ones were built. Their sizes are arithmetic, unless they are under "What was measured".

## What carries an order

| Option | For | Against |
|---|---|---|
| A deed in the roster | Order, lapse, couriers and a spent budget all come free. | Every gateway gets every deed, and keeps it in memory for good. An order sealed to 10,000 gateways has 1.1 MB of seals, so each gateway would pay 1.1 MB, and eight such orders would fill the roster. |
| An object in the admin's log | Receipts, repair, audits and resuming come free. | Under shares, a gateway's archive holds that log 6 times in 120. So every archive would need an index of who has mail, which is the mechanism below once more. Objects are never deleted, and an answer would be an object too, with a capsule of 2.4 kB, which a spent budget stops. |
| A note, as envelopes are | Every archive gets those. | They are never dropped, and gateways get none. |
| **Signed registers, as health is** | Any archive can serve any gateway. What has ended is dropped. | It needs an exchange of its own. |

We took the last. It still rests on the roster for who is an admin, and on a session's check of three archives' rosters, before which a gateway takes no order.
The exchange of health could not be used as it was: when two digests differ it sends everything, which is right for a few alarms, and would be 5 MB here for each change.
So mailbags are compared in 64 parts, and then by a hash of each piece.

**Pushing or pulling.** Three archives that each pushed a fleet's order to 120 others would send 300 MB each, on lines of a few megabits. So only what fits one message is pushed, and at 8 kB a second. More is pulled, from one archive at a time,
and an archive tells a new digest to eight others a second, so those that have pulled serve the rest.

## One register for the way back

The first sketch had three things going up: a key, a version with the settings, and an answer for each order. Each needed its own story for a card that is put back.
They became one signed description, which a gateway names by four bytes of its hash. An archive that has that description knows which orders the gateway lacks, so there is no question to ask, and no timer.

Descriptions rank by how many orders have ended, and only then by serial. By serial alone, an old card with a good clock would overwrite, by courier, the one record that could remind it.

A list of all ended orders would grow for ten years. A single "last serial" would drop an order that came late. So each order names the one before it, the gateway takes none out of turn, and a floor then stands for all old ones exactly.

## The key

| Option | Radio | |
|---|--:|---|
| X-Wing, as for data | 1,216 bytes for each description, and 1,136 for each order | An order and its answer would be over 2 kB. |
| The signing key, converted to X25519 | 0 and 48 | It needs no first contact. But one key would then both sign and decrypt. |
| A key in the admission | 32 bytes a gateway, on every gateway | It grows the roster, and older gateways would have to be admitted again. |
| A random key in a file | 32 and 48 | A wiped card loses it, and with it every standing order, until a laptop is opened. |
| **X25519, derived from the machine's seed** | 32 and 48 | |

The price is that orders have no post-quantum seal, and that an order to a gateway which has never been heard needs one more sync of its laptop.

## Which order stands

The first rule was causal: an order listed the other admins' orders that its author knew of, and beat those. Of what was left, the latest clock won. That was meant to keep a thief from using up a counter.
Writing the test for all six orders of arrival showed that it is not transitive. With A at time 100, B at 50 but knowing of A, and C at 70, A beats C, B beats A, and C beats B. Settings could live with that, since all three stay open.
But a file is delivered or dropped as it comes, so two gateways would have ended with different programs.

So an order has a Lamport number, which is a total order, and 9 bytes in the place of 43 for each admin. A thief can still set it to the greatest value. Honest orders that follow then tie, and the clocks decide among them, which is harmless.

## Files

Whole-file hashes would let a liar waste a whole download, and a cipher's tags are no proof, since every gateway of one command has the key. The proven ranges of objects need a tree beside each spool.
Each piece of 4 kB instead ends with the hash of the next, which costs 0.8%. A spool then says by itself where to resume, after any crash.

Every archive keeps every open file, so a gateway needs no second archive, and it does not matter which are dark. That is why files are limited to 64 MiB, and to 1 GiB together.

## What was left off the list

- `disk-budget` deletes spare copies, and `watch-finished-after` does too, under `watch-delete`.
- `rate-limit` and `proxy` could keep a removal away. So could a long `sync-interval`, since the bound on that is counted in syncs.
- `watch-ignore` skips data, and so does a long `watch-interval`.

A budget of 0 and `hold-back=*` are allowed. They only delay data, they show in `members`, and they end with their author.

A gateway's own patterns are files' names, so its description only counts them. To seal them to a generation would add 1.2 kB to every answer.

## What the tests changed

- An archive handed out orders as soon as it had started. One that was put back could then give an old card a file again, though neither lied. It now first has the mail of two others, as it does their rosters.
- A gateway hangs up when its budget runs out, and dialled again only if an upload had been cut. So the order that would raise the budget could wait for an hour. It now dials once more.
- An order for three days from a laptop whose clock was a year ahead held for a year, on a gateway that runs only to sync. The gateway now notes when it came.
- A cancellation took the place of its order. So a gateway that had been off never learned what that order had replaced, and kept it, while the others did not. The laptop now cancels those too.
- A cancellation waited for no earlier order, so that it could end one that was stuck. But 33 of them then raised the floor over an order that still awaited its key. It now waits for the last one that is open.
- A report gave the spending as of up to 20 s before, so the visit that followed a quick upload told none of it. The engine is now told at every 250 kB.
- A gateway named its description in a message of its own, ahead of its first visit. An archive of an earlier protocol hung up at that before it had sent its `Hello`, so the gateway never raised `other_version`. The name is now a field of the visit. **A first flight may hold only messages that every earlier release can decode.**

## What was measured

In `one_command_sets_ten_thousand_gateways_for_under_two_kilobytes_each_and_others_pay_nothing`, an order of two settings cost a connected gateway 755 bytes of TCP payload, both ways and with its answer.
A gateway that it did not name paid 0. That mesh has 10,001 gateways and four archives, but only two of its gateways are processes.

The same with 30 archives, once, with a debug build on a busy machine: `set '*'` returned in 2.2 s, and every archive had all the orders after 19 s. The laptop sent 8.9 MB, to its three archives.
The archives sent 70 MB in all, so each got the mail about once. Their median was 0.9 MB, and the busiest sent 24 MB. It has not been tried with 120.
