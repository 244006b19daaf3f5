# Keeping a plain folder current

Status: replaced in part by [one answer](one-answer.md), for the digits of a copy's stamp

**The problem.** `get -r` fetched everything each time. To skip a file, it must know that the folder's copy is the latest version.
The options were argued, and only the last was built.

| | |
|---|---|
| Size and time, as rsync does | A gateway's clock can stand still or go back, so two versions can agree in both. No clock may decide. |
| A manifest in the folder | It is no longer a plain folder: globs and backups pick the file up, and it can disagree with its files. |
| An extended attribute | It survives an edit of the file, and many disks have none. |
| Hash each copy | It reads the whole folder at each pass, and labels carry no hash of the plaintext. |
| **Put six digits of the version's id below the time's millisecond** | Chosen. It keeps no state, and any edit changes it. A disk with coarse times matches nothing, and so only costs time. |

Two versions are confused only if they have one size and one millisecond, and then once in a million. (A thief could arrange that, so the digits
are now [secret](one-answer.md).) The same stamp shows that a
copy is an earlier length of a growing file: one of the file's parts ends there, with that id and time. Only the new rows are then
fetched. They are appended in place, once all have come, so that `tail -f` goes on working.

**`--since` goes by a clock,** since nothing else knows the date. A file whose time cannot be right is left out like any other,
and counted in a warning. To include it always would put every file from 1970 in "the last seven days" for ever.
