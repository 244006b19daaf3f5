# Removals of archives take turns

Status: current

`remove` proved that the other archives had every copy, and then signed. Commands that ran at once each passed by counting on the others' archives,
[on one laptop](bugs/tide1-removes-at-once.md) and [on two](bugs/tide11-two-admins-retire-archives.md). Only the last option was built.

| Option | Outcome |
|---|---|
| A lock on the laptop. | It is needed, and does nothing for two admins. |
| Check again after signing. | A removal cannot be taken back. |
| Sign a drain first, and count every draining archive as gone. | It needs no new record. But it sets repairs going, and an operator who had drained half of a list could no longer remove them one at a time. |
| A lease from the archives. | It needs new messages and a clock, and a paused laptop would sign after its lease had ended. |
| A notice in the roster. | Chosen. |

An admin has more than half of the archives store its notice, and then reads from more than half. Any two such sets share an archive, so of two admins at least one finds the other's notice.
At first the notice had to be announced, which [a list of three with one dead can never do](bugs/dead-archive-could-not-be-removed.md).
If both do, the one with the greater id ends its notice and fails, and the other goes on. Whoever goes second checks on a roster that has the first removal.

A notice has no time limit, for the same reason that there is no lease. It ends with its archives' removal, or with its author's removal, next notice or `drain NAME --undo`.
So a command that is killed in that second holds up other admins' removals until somebody runs that, which their error names.
At first any admin's `--undo` ended the notice. That was the lease again, with an operator for its clock, and [it lost copies](bugs/reef1-called-off-removal-lands.md). Now it only ends the wait.

`--force` with `--not-stolen` takes a turn too, as far as archives answer, and fails if an archive has gone since its plan. Without `--not-stolen`, or with no link, it never waits,
since a thief's removal must not (P76). It then signs before anyone can hear of it, so no rule for the other admin can help. That is the known issue `left17`.

Earlier programs pass a notice on unread, and give none. A roster that is too full for anything but removals takes none either, and then only the lock holds.
