# Several folders

Status: current

## The problem

A station has a logger and a camera, and each writes where its maker chose. A gateway watched one folder, so the second took a `mount --bind`. And to leave a file out, one had to rename it, which a logger does not allow.

## One watcher, or one for each

| Option | Verdict |
|---|---|
| A watcher for each folder | Held rows are one stretch of the outbox, and are gathered only if one set of cursors accounts for all of them. A file that moves between two folders would be listed twice. |
| **One watcher, whose tree of names has several roots** | Chosen. Matching, gathering and the cursors know only names, and did not change. |

Each of several roots gets the thread that an inner card has, so one that hangs holds up no other. A single folder still has none.

A root that is missing counts as empty, as an unmounted card does. To call the listing incomplete seemed safer, but the watcher then follows no copy and retires no cursor in *any* folder, for as long as a camera is unplugged.

## Names

| Option | Verdict |
|---|---|
| All folders share the top | Two loggers that both write `data.csv` would displace each other at every look. |
| Each is under its own name | Adding a second folder would rename every file of the first. |
| **The first at the top, and each other under its own name** | Chosen. |
| `NAME=DIR` | A path may have `=` in it, and a link gives a folder any name already. |

Two further folders of one name, or one inside another, stop the start. A file in the first folder that has a further folder's name can appear at any time, so that is an alert.

## Ignoring

It is done in the listing, so nothing later can save, delete or complain of such a name, and an ignored folder is never read.
