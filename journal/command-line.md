# How a command reaches its node

Status: current, but commands with no running node now share one, and no longer take turns

**The problem.** Every command must behave the same whether or not the node runs. A link-up hook on each of a
thousand gateways calls `sync`, and a backlog of millions of objects goes in through `put --tar -`, so the path
must be cheap to start and fast once started. It must also work under a systemd unit that cannot see the
user's files.

These were weighed on paper. Only the last was built.

| Option | Against it |
|---|---|
| HTTP on loopback | Any local user, or any web page, can connect, so it needs tokens. A node in its own network namespace cannot be reached at all. |
| Hand the node the command line and the caller's descriptors | The least code. But the node would open the user's paths with its own rights and sandbox, and could hold a pipe open after the caller was killed. |
| Start a node in the background when none runs | Leaves processes behind, and on a metered link would spend bytes unasked. |
| **Two halves, joined by a Unix socket** | A small framing of our own. |

**The choice.** The half in the user's process reads files and prints; the half beside the node is a `Call`.
With no node running, the command opens the node itself and joins the halves with a socket pair, so there is
one path and not two. Against a running node the client starts no runtime. Replies are JSON, so `--json`
copies them without parsing.

Two locks tell the cases apart. Any process that opens the node holds `DIR/lock`, and only `run` holds
`DIR/run/lock`. So a `run` waits for a short command but not for another `run`, and new commands queue behind a
`run` that is starting, and cannot starve it. The price: with no node running, commands take turns, so one cannot
be piped into another for longer than a pipe's buffer.

**Measured**, in a release build, on 32 cores that other work kept at a load of about 90:

| | |
|---|---|
| `status --json` against a running gateway, start to exit | 2.3 ms (`/bin/true`: 0.9 ms) |
| `put --tar -`, 500,000 files of 300 bytes, fsync on | 3.1, 3.5 and 2.7 s, of which the client's CPU is 1.2 s |
| `ls --json`, 1,500,000 objects | 1.9 s |
| That gateway's `run`, after all of it | 4 threads, 28 MiB at its peak |

**A wrong guess.** The first `put` hung, but only without `--json`: it asked the progress bar a question while
holding the bar's lock. Tests that pass `--json` could never see it, so output for people now has snapshots.

## The dashboard

It is rendered on the server, with `maud`, which escapes everything, and a short script swaps in the parts that
changed. A client-side application would have needed a second language and a JSON API, to draw two charts. It
speaks through `hyper` directly, because six fixed paths need no router, and that gives it a bound on
connections and on slow headers. It never says "safe" on old news: a node that has not caught up says that it
cannot tell, and a page whose node stops answering turns grey.
