# A check of the roster grows old

Status: current

**The problem.** One archive could keep a removal from a running gateway for good, by cutting it off from the others
([K30](bugs/K30-one-archive-hides-a-removal.md)). Its page named one cause, [the last resort](last-resort.md). Deleting that closed the leak on a new
connection, and the script still failed, because an old connection's check never ended.

| Option | |
|---|---|
| Sign a batch only after a challenge that is newer than its saves | Nothing leaks. But every live write pays a round trip and a visit. |
| Send the bodies, and hold back the keys | It needs a receipt that does not cover the seal, and such a copy is worth nothing. |
| **A check lasts 90 s, and receipts renew it** | It leaks for 90 s. A writer that saves once a minute pays nothing. |

**The rule.** A page leaves only if two other archives, or one in a mesh of three, have signed their heads within 90 s. The session's own archive needs no
signature, since its records come ahead of whatever it passes on. A new challenge goes in an ordinary visit, so there is no new message. The state that
existed could not serve, because it had no times, and orders and reports still need only its one check for each connection.
The last resort remains for those, so that an idle gateway with one archive in reach does not dial for ever. It lets no page out.

**When a signature was made.** That cannot be read from it, and the archive in between can hold it back. So it counts from when the publisher made what it names.

- An answer counts from its challenge, and a receipt from the signing of its batch.
- Signing is deterministic. A backlog that is cut again after a restart or an export gives the same batches, whose old receipts a liar may have kept. So those
  renew nothing. Such a backlog challenges once a minute instead, before the check has run out, and its pages do not wait.
- An archive that is removed ceases to count at once.

**Clocks.** The engine's clock stands still in a suspend. So the driver also reads the time since boot and the time of day, and the check ages by whichever has
gone furthest. A paused virtual machine shows only in the last of those. A clock that is put forward costs one challenge, and one that is put back changes nothing.

**What it costs.** A gateway saved one row at a time on an open connection to five archives, on loopback. These are TCP's bytes both ways, for each of three rows.

| Pause between rows | Before | After |
|---|--:|--:|
| 60 s | 419 B in 7 packets | 419 B in 6 to 8 |
| 100 s | 419 B in 7 packets | 853 B in 13, and one more round trip |

We had guessed 300 bytes. It is 434 and six packets' headers, since a visit also has the gateway's report and is welcomed. A bare challenge would be a new message.
A new connection costs what it did.

**What is left.** Three archives on a side of a split that has not heard of the removal still renew the check, since the drain must go on there. An export with no link uses the roster that it has.
A gateway that reaches too few archives now leaves no copy at all.
