# Traces of deliveries

Status: current

Of two orders for one file's name, the later must stand. A gateway knew that from a list of 256 names on its card. So an
earlier file won [once the name had left the list](bugs/K26-late-file-after-256-names.md), or
[once the card was wiped](bugs/keys4-earlier-file-on-a-new-card.md). Only the description outlives a card, and it goes by radio
at every change. The sizes below are worked out from the encoding, and were not measured.

| Option | Why it was or was not taken |
|---|---|
| Look whether the inbox has the name | A wiped card has no inbox, and the logger still has the later program. |
| A hash of all 256 names in the description | It takes about 6 kB each time, and still forgets the 257th. |
| Only each admin's greatest rank | It takes about 50 bytes. But a new card would refuse every order that another admin had given before the last delivery, whatever its name. |
| Tags of the last eight names, and each admin's greatest rank among the rest | This was taken. The usual case gets the exact answer, and the rest are refused where they could do harm. |

A tag is keyed, so no archive can try names against it. The order's rank goes into it, so two deliveries of one name have unlike tags.

The refusal has the number of "too many". A new reason would have made the whole description unreadable to an archive that is not upgraded yet.
