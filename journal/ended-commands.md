# Commands that have ended, and the facts that they act on

Status: current

## The problem

A command has two halves, and the half in the node outlived the half that the user could see. An interrupted `retract` went on resolving names, and so
hid a version that was saved after the Ctrl-C. An interrupted `unpin --all` cleared a pin that was made after it. Five calls watched for their caller, each in
its own `select!`, and the other twenty did not. In the same way, each admin's command chose for itself whether to sync first, and `retract --undo` and `settle` did not.

## Ending a call

| Option | What became of it |
|---|---|
| A `select!` on the socket's end around every call | It misses a close that lies behind unread input, and the call can be polled once more before the close is seen. |
| One lock for all commands that change anything | A `remove` that waits for its operator's yes would hold up another `remove`. A revocation must never wait. Not built. |
| **Ask the kernel before every poll of the call** | Chosen. It is one `write` of no bytes, which fails with `EPIPE` once the other end has closed. No step can begin after the command's end. |

The cost is a second descriptor for each call, and one system call for each poll. A call that is only waiting is woken once a second, so that its memory is freed; correctness does not rest on that.
Work that has gone to a thread cannot be dropped, so the next change of the roster waits for it (`Admin::finish_earlier_changes`). `status` does not, since it must answer beside a hung disk.

We first put a release's number after the name of every call. The page on [W176](bugs/W176-new-command-beside-an-old-node.md) then reminded us why not: a logger's `put` from cron would fail between an
upgrade and the restart, and lose that reading. So the default is turned round. Every call has the number, but for five that say that they are timeless.

## Fresh facts

`Syncing::begin` is now the only way to get the value that makes a command's report, so a new command cannot forget it. It takes one of three kinds of facts. "As shown" remains for
`vouch`, `readmit --all`, `keep --admitted-by` and `retract --dismiss`: each says "all that I have looked at", and a sync would slip a thief's latest into that.

An archive's `members` and `ls` went by a flag that said that the archive had once caught up. Heartbeats would have been wrong for 20 s after a cut. They now ask, and warn if no answer has come in three seconds.

A stream of couriers' files could not show where a cut file ended. The order of entries nearly tells (two letters, the body, perhaps a letter, the end), but that is one more inference. Each export now numbers its letters.

## Was it stolen?

A plain `remove` trusts all that has arrived, and never said that this includes the thief's rows.

| Option | What became of it |
|---|---|
| Ask before removing | The revocation would wait while someone looks for a date. |
| Trust nothing by default | Retiring a gateway would hide ten years of its data, and break every script. |
| Alert for any removal with no later cut-off or vouching | It needs no new field. But every old removal would raise it at the upgrade, and the vouchings that `remove` adds for a machine with many runs would end it, which a thief can bring about. |
| **The record says that the question is open** | Chosen. A cut-off answers it, and so does a vouching that is marked as a denial. A denial needs no new generation, so it costs no rewrap. |

A machine of which nothing is trusted raises no question. An answer ends with its admin's removal, as all such statements do, and the alert then comes back.
