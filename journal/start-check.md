# The roster at a start

Status: replaced in part by [one check after every start](one-start-check.md) and [a start without the wait](start-without-the-wait.md), for when the findings and the dials are needed

## The problem

A card can be put back, or lose its last writes, and so forget a removal. Until now a gateway met that by asking the first 64 addresses, and after an unclean stop by
waiting for more than half of those. With 120 or 300 archives that is a sample, and no longer a majority. The quorum design offered something that does not grow: three
archives each make a certain read of the roster, and sign the gateway's nonce and their heads. The condition was that no removal which is heard today may be missed.

## Options

| | Catches | Misses that the old rule caught |
|---|---|---|
| Three findings alone, as designed | Every announced removal, at any size | One that a single reachable archive has. Any at all, if a thief has admitted the three signers. |
| Three findings, with a bit for each archive that the signers heard | The same, and the single archive | Any at all, under that thief |
| The old rule alone | A removal on any of the first 64 | Nothing, but it misses announced removals beyond 64 archives |
| **Both** | All of these | Nothing |

So the dials stay, all of them. I had hoped to save the 2 kB that thirty signed answers cost at each start, and could not: each answer that is dropped is a history in which
a thief's three signers hide what that archive knows. They cost no more beyond 64 archives, and they hold up only the page.

The findings then add little in a mesh of thirty, so they are asked for only when they could add something:

- **Not if every archive has answered.** That is the usual storm, whose radio bytes and round trips are so unchanged.
- **Not among five or fewer.** The three answers of any session are a majority there. Asking for a certain read would have stopped uploads after a power cut that hit every
  archive while one was dead, since four restarted archives of five never become sure.
- **With the first visit** if the stop was unclean or there are over 64 archives. Otherwise beside the dials to those that did not answer, which take a round trip anyway.

An inquiry and three findings are about 260 bytes, by their encoding. I did not measure them on a link.

## What I considered and dropped

**Counting the gateway's own answers as its certain read,** once it has N − W + 3 of them. That would have spared the findings up to about 120 archives. But it is one round, and the
model shows that one round is not enough; and a gateway knows only its roster's list, and not the live ones.

**Making an archive's receipts wait for its certain read.** The small side of a split must go on replicating, so receipts still wait only for three rosters. That rule was to be deleted with
`membership/quorum.rs`, and lives on as `freshness.rs`: each of a gateway's sessions needs it too, long after its start. Only keys wait for the read.

## Two prices

**An archive of three that restarts alone gives out no key.** It used to, once it had tried the others, so that two dark archives would cost no answer. That is how it served a removed laptop. It is unsure
anyway, so no read from it would be certain. At first I had it refuse everybody, which broke the test that an object outlives any two of its signers. So it still answers an admin,
who could force the other two out anyway.

**A laptop still waits four seconds for a frozen archive.** We first built a shortcut: once its read was certain, its other dials got 150 ms and six round trips. That made one history weaker than before: the laptop's disk has forgotten a
removal, which was never announced, and the only archives that have it are slower than that and reach none of the others. The alternative was four seconds on every `put --wait` beside a frozen archive.

We took the shortcut out again. We had two aims, half a second for `put --wait` and a revocation that is weaker in no history, and they exclude each other here, since a frozen archive looks like a slow one.
A late save is made good by waiting, and a page that a removed reader can open is not. The shortcut is in commit `30e0887a`, and the laptop's figure below was measured with it.

A gateway never had the shortcut, since a thief's three archives could sign its findings, and one lost packet would then hide an honest archive. So it still pays the four seconds, once for each start. With two of nine archives frozen and no node running,
seven runs of `put --wait` took 0.25 to 0.77 s on a laptop, and 4.2 to 4.4 s on a gateway. That was a debug build, on a host whose load was about twice its cores.

## A wrong guess

An archive that withholds the findings could at first stop a gateway for good, where withholding answers had only cost it dials. The gateway now goes to another archive when findings are all that it lacks.

## The rules, as they were built

**A start may have undone what it was shown,** so the first page waits for two things. Bodies wait for neither: the archive **parks** up to 2 MiB of them, until their pages follow.

- A certain read of the roster, which has every removal that was [announced](../docs/DESIGN.md#quorums). A laptop makes its own. A gateway sends a nonce through its one connection,
  and three archives each make a read and sign a **finding**: the nonce, their heads, and whether it was certain. After a clean stop, three findings of no quorum will do too.
  No read is needed if every archive has answered anyway, or if a gateway's mesh has five or fewer, of which three are most.
- An answer from each of the first 64 addresses, and the first 64 of members, or a dial in vain. That catches a removal that is not announced yet, and a thief who has admitted the three signers.
  A dial counts as in vain only if its session outlasts it, but a gateway waits for no address after eight dials.

If a gateway's last run did not end cleanly, the findings must be certain, and more than half of those members must have answered. It waits for that with no time limit, and raises `too_few_answer`.
No other upload waits for a witness. A gateway whose disk refuses a removal hands it to all of them at once.

An archive counts in [roll calls](../docs/DESIGN.md#quorums) as soon as it is sure. It is `ready` once it also holds every announced run that a live archive has,
and its `sync` ends once it holds all that was announced before. If too few answer for it to become sure, `cannot_vouch` names the dark archives.
A gateway adds up receipts from several sessions only if they show that three archives held the batch at one moment, since a signer may have lost its disk between them.
A restarted archive gives out no seal or rewrap until it has made a certain read. If no quorum is in reach, or the mesh is small, the rosters of three archives or a majority will do.
In a mesh of three, one that reaches neither of the others answers only an admin, who could force those out anyway.

## `--trust-before` beside dead archives

`remove --trust-before` refused two of eight honest gateways while ten of thirty archives were dead. It needs two archives that had the data in time, and only the three that signed receipts noted the time.
Two of three are dead with a chance of 25%, which is just what was seen. Any archive that has a batch can say when it had it. But 64 stamps for each of 10,000 gateways are 25 MB on every archive. So about sixteen
archives stamp each producer, chosen by a hash. With a third dead, fewer than two of those are left about three times in ten thousand, by arithmetic.
