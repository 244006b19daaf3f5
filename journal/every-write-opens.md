# Every confirmed write opens on a laptop

Status: current

With no thief at all, a model tester stranded confirmed data in three ways ([latch5](bugs/latch5-a-guest-spreads-a-generation-whose-key-nobody-has.md), latch2, latch6), and stopped every gateway in a fourth (latch1).
Each rule had been written for the carriers and histories that we had thought of. The options below were weighed by reasoning, unless a test is named, and none was timed.

## A generation and its envelopes

| Option | Outcome |
|---|---|
| Put the envelopes in the record. | No carrier could part them. But it is a new format, and the roster would grow by an envelope for each analyst at each removal, on every gateway and for good. |
| Archives give no receipt under a generation whose envelopes they lack. | Nothing confirmed would be stranded. But a gateway cannot open what it has saved, so its backlog would be stuck instead. |
| An admin's laptop supersedes such a generation. | It cannot help what was sealed while no admin ran. Kept as the second line, with the alert `no_key`. |
| **Every carrier takes the envelopes along.** | Chosen. It needs no new message: a guest already stores pushed notes, and a letter already has an enclosure, which earlier releases read. |

The tester's script started the second admin before the write, so superseding alone could have passed it by a race. It now writes first.

For a wiped archive, we first meant to keep envelopes in `identity/`. That is a second copy to write, scrub and keep in step. Forgetting the generations that the store lacks needs no state, and peers bring both back.

We had believed that an archive sends envelopes ahead of any record. It shared a record before it heard that its own roster had changed, and only then stored the envelopes that had waited for that record. Pulls had hidden this among archives.

## Whether a laptop may be retired

The proof has three parts, in `node/admin/last_keys.rs`.

1. Each gateway that may have sealed straight to the leaving laptops has stopped, and has sent it all.
2. A laptop that stays has every generation that they may have.
3. No capsule that the archives list as due is sealed straight to them alone.

| Option | Outcome |
|---|---|
| Have archives list the capsules that have only a blank. | It is a new query, and misses a backlog under the same generation. Part 2 covers both, and deletes code. |
| Have each gateway report whether it holds a direct seal. | It would be exact, but gateways of earlier releases say nothing, and silence must not mean "none". |
| Have the old laptop hand its own key to its successor. | No gateway need be heard. But it takes a new kind of note, and the key would outlive the laptop. |
| Ask that every gateway has heard of the new laptop. | It refuses every change of laptop in a mesh with one silent station. |
| **Ask only after a removal that knew nobody who stays, and only of the gateways that it could have reached.** | Chosen. A mesh with no removal, or with another old laptop, is asked nothing. |

A gateway's heads came from sightings, which a restart forgets and a courier does not bring. So the record of who has heard of a removal now also keeps the first heads that show the generation after it.

That still refused [ordinary changes of laptop](bugs/alder1-a-laptop-cannot-retire-beside-a-backlog-that-others-open.md). We had asked that nothing be waiting, and in a fleet something always is.

| Option | Outcome |
|---|---|
| Note whether a removal ever left without its generation. | It would clear a spare too. But only the laptop that is leaving could know, and earlier releases kept no such note. |
| Have archives keep what waited when a gateway first showed late heads. | It is more state, and a new message to pass it on. |
| Give the doubt a flag of its own. | It proves nothing, and would soon be in every script. |
| **Read the capsule of a batch that has arrived, and what that says was waiting.** | Chosen, beside the heads. It is signed and durable, and couriers and earlier releases bring it too. It cannot clear a gateway that has sent nothing since. |

## A removal that is awaited

| Option | Outcome |
|---|---|
| Await no removal whose author is out. | A thief removes the honest admin first, and the gateway publishes to the thief. That breaks P79. |
| An archive that is out takes no new removal. | The thief removes the honest archives first, to the same end. |
| Take it only if its author or its bearer was retired. | A lost laptop and an archive that was given up are removed with no such word, and would still stop every gateway. |
| **Take what is awaited.** | Chosen. A removal holds whatever becomes of its author, so a thief gains an outage, which it had already, and no key. |

## A removed machine's data

We weighed letting an admin sponsor the file's records at `import`. That is an option which an operator must understand, and a way for a thief's records to get in. Taking the capsule without them keeps both promises.

## Wills

Two histories have the same records: an honest will beside a second admin's removal, and an honest removal beside a thief's backdated will with a leaked key. A rule that goes by the set alone must treat them alike.

| Option | Outcome |
|---|---|
| A will counts unless it has seen a removal. | Whoever finds a retired disk and an admin's laptop gains a seat, and seats decide whom a starting gateway believes. |
| **A will counts only if every removal has seen it.** | Chosen. The worst case is a lost seat, which makes a gateway dial more archives. |

## Not done

The simulator has no guests or couriers, and its laptops have no key duties, so the first rule is not one of its invariants. Real processes and the roster's random histories test it.
