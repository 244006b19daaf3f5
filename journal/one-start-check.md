# One check after every start

Status: replaced in part by [a start without the wait](start-without-the-wait.md), for a gateway's dials while most seats answer

## The problem

[The check at a start](start-check.md) had four ways round its certain read: a clean stop ([T05](bugs/T05-forgotten-at-a-start.md)), five archives or fewer ([core6](bugs/core6-small-mesh-skips-the-read.md)), a laptop
([lead9](bugs/lead9-restored-laptop-publishes.md)) and `export` ([K29](bugs/K29-export-skips-the-check.md)). Each let a restored disk publish to a thief. And where it did apply, it could stop the whole fleet beside a quorum ([stress9](bugs/stress9-homes-count-for-nothing.md)).

## The rule

Nothing is granted but by `Clearance::has_read`: every archive has answered, or a laptop's own read was certain, or a gateway has three certain findings. The mark of an unclean stop decides nothing any more. It is a hint to dial sooner.

## Whose findings count

A thief with an admin's key can admit three signers. That is why more than half of the archives with addresses had to answer too.

| Option | Why not |
|---|---|
| Three findings alone. | Three archives of a thief's would clear any restored gateway. |
| More than half of the first 64 members, with or without addresses. | Three running archives beside three that never started would stop every gateway, and now after clean stops too. A gateway does not know the live lists. |
| Give gateways the chain of votes. | It costs radio for each change of the list, and a new message. |
| **The signers are among some number of the earliest archives, of which most have answered.** | Chosen. |

A thief's archives come after the honest ones that a card already knew. So if they sign, the old majority is still needed. If honest ones sign, their findings are the whole proof anyway.

"Most" is more than half of the first 64, or else two thirds of all. The second is for 96 archives or more, where a dark third can be half of the first 64. It has a price: a thief who admits twice as many archives as there are honest ones passes it.
To the gateway, that is just a mesh whose oldest third is dark. A visit names at most 64 archives, so each try names the next.

## Export

An export that would carry data goes online, sends none of its backlog, and waits for the same check. If no archive is heard in 10 s it goes ahead, since couriers are for stations with no link.
A card that was put back and has no link has the same bytes as one that never saw the removal, so no rule can stop the one and not the other.

## What it costs

- A publisher that starts on the small side of a split replicates nothing there. One that was running goes on.
- No read is certain with two of five or six archives dark and one more restarted, nor with one of four or five dark and all the others restarted. Gateways that start then wait until a dark one is back or removed ([dark5](bugs/dark5-no-drain-among-six.md)).
- A start asks for the answers of homes too. A gateway that stays running asks for findings even if it is idle, unless all have answered.
- An export beside a dead link takes up to 10 s longer.

## What the change brought out

Three archives that started beside a fourth, which never did, proposed the list of four before any was sure. No read could then be certain. That race was old, and had stopped only reads. Now it stopped the drain, and a test caught it.
An archive now proposes a list only if it could be read with those that really are sure (`no_list_is_proposed_that_could_not_be_read_until_archives_start_which_never_do`).

At first every gateway that stays running sent its inquiry with its first visit. An archive of the first release hangs up on that before it tells its version, so `other_version` was never raised. A random history with an upgrade caught it.

About thirty tests had started three of four, five or six archives, and then a gateway. They now let all the archives meet first. Those that need a new disk to publish where its log is unknown switch the check off, or export with `--offline`.

## The storm

`blackout` and `blackout-shares` have 300 gateways that lost power, and 30 archives. Ten are homes, and ten of the others are dark until all has drained.
Each was played once, by a debug build on stream links, on a host with two to three times as much load as cores. So the times show only that the drain ends.

| | 180,000 objects were replicated within | Reads by name that were certain | Promises broken |
|---|--:|--:|--:|
| `blackout` | 21 s | 100% | 0 |
| `blackout-shares` | 17 s | 100% | 0 |

The lab ends a drain at three receipts, so these runs do not show that every object was also announced while those ten were dark. The script of [stress2](bugs/stress2-storm-ends-the-wait.md) has a hundred gateways wait for that beside ten dark archives, and none was refused.

A scene of the simulator then failed too, with three copies unreported for 10 s. That was an old race, which new timings had hit: a partner finished its copy, claimed it, and only then declined ours.
One that declined first was asked to sign, and this one was not. It now is, once for each relay (`an_archive_that_is_slow_to_receive_is_sent_a_large_object_once`).
