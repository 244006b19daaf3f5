# Standing by, and diagnosing

Status: current

Three things still sent somebody to a gateway, or let a stopped release out. All options here were argued, and only the chosen ones were built.

## A proved program that cannot start

A trial leaves out the migration, orders and deletion, so a release can pass it and then crash at every start. The launcher ran it for ever, and it never lived long enough to hear of a fix.

| Option | Why not |
|---|---|
| Try more in the trial | Whatever the old program could not undo must stay out of it. |
| Go back to the older program | It cannot open a folder whose version was raised. And whoever can crash a release could then take a gateway back to an older one. |
| Have the new program call before it opens the folder | That is the code which is not to be trusted. |
| Keep the launcher as the parent for good | It would catch hangs too, but a second process would take from the gateway's 32 MiB all its life. |
| A second client of the lifeline, with no engine | It needs its own roster, budget and leave for a trial: the rules that matter most, written twice. |
| **The installed program stands by** | |

The launcher counts starts in one file, which a program deletes after a minute. At the fourth, the installed program opens the same identity with an empty `data/` of its own, and its engine dials nobody.
So all the code that fetches a patch and marks a trial is the usual code, and the older program never touches or speaks for the gateway's data.

We first meant to copy `identity/` into a spare folder. That leaves a second copy of the key, which a change of passphrase would miss.

A crash loop under systemd has 17,000 starts a day, and a call costs a few kilobytes, so standbys grow rarer. A hang before the first call is still not caught.

## A stop that outlasts its author

A stop is part of its author's rollout, and went with that at a removal. Archives could have kept a former admin's stops, but then a thief with one archive could stop every later rollout for good.
So each admin repeats the stops that it sees, and a retirement fetches them first. It repeats only those that name a rollout which exists, or a thief could list the numbers of future ones.
A thief's stop therefore outlasts its removal, and the cure is to give the `upgrade` command again.

## A diagnosis

Our first plan was for the gateway to save a file. But the office asks when the outbox is what is stuck, and every analyst and guest of the station would read it.
A new kind of mail would have needed its own slots, ranks and ends. So the question is a setting, with the admin's key as its value, and the answer is a field of the gateway's description while that is in force.
Couriers, restored cards, lapses and cancelling then need no new code. The price is that the description is up to 4 kB larger until the laptop has read it, or a week has passed.
