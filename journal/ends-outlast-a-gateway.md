Status: current

# An order's end outlasts its gateway

## The problem

A mailbag dropped all mail about a gateway that was out. But two things can give that gateway's orders a second life: a restatement brings it back, or a replacement takes them over.
A laptop from a backup then takes an order for open that has ended since. Archives kept the proof of the end in a list beside the mailbag, which was in no digest.
So they gave it to no laptop (`heir1`), and not to each other's empty disks (`moat2`). Both scripts showed a cancelled order in force, on real processes.

## The options

Only the last was built.

| Option | |
|---|---|
| The laptop asks the archives what has ended, before it hands anything down. | It takes two messages and a collector, and leaves `moat2`. This was our first guess, and the reason that we expected a change of protocol. |
| An archive refuses an order that ended at an earlier gateway of the station. | The laptop need not wait. But a stolen gateway could sign a floor above every serial, and so end all orders to all its successors. |
| The laptop hands down at once, and cancels when it learns more. | The replacement may have obeyed by then. |
| **The mailbag keeps what tells of an end.** | No message is new. It deletes the second list at archives, and the three special paths by which a laptop's cancellations got there. |

## The rules

- Of a gateway that is out, a mailbag keeps its admins' cancellations, and its description if any order has ended there. Each is the greatest in its slot, so mailbags still end alike in any order of arrival.
- Those name no transcript. Otherwise ten years of replaced gateways would fill the room for orders.
- A laptop hands orders down only once it has had the mail of two archives since its start, or of one in a mesh of three, and has asked all in reach again since the roster changed.

## The costs

- A laptop that reaches no archive hands nothing down, even by courier. It cannot know whether it is from a backup.
- A removed gateway's key can still sign a description, which a hostile archive can pass on. That can keep its station's open orders from being handed down, as the same description could before the removal. It ends no order at the replacement.
- Every laptop holds one description for each removed gateway at which an order ended. The roster bounds those.

`K27` stays. There the laptop has no link when it chooses a serial, so no mail can tell it anything.
