# Room for ten years: whole records that weigh what they take

Status: current

## The problem

A national fleet replaces about 551 machines a year. With [retirements](stubs.md) its roster was still full in the second year, and a full roster stops
every gateway until somebody brings the recovery phrase. The aims were ten years with no phrase, 500 bytes of radio for another gateway's replacement,
100 kB for a year's sleep, and 32 MiB. Stubs met the bytes, and an attack broke them in twelve ways.

## Why it filled

We had taken it for a matter of bytes. It was mostly a matter of two terms in the weight, which grow with the square of the records. These are sums for year ten.

| | Before | Now | Why |
|---|--:|--:|---|
| A bit for each earlier record, in each record's past | 17 MB | 0 | That was a thief's worst case, and an honest past has no gap. A past now stores only what it lacks, and weighs four bytes for each. |
| A byte in each record for every eighth removal | 12 MB | 0 | Only a *repeated* removal slows the check of other records. |
| A note beside each retirement of a gateway that has died | 3 MB | 0 | The retirement now says so itself, in two bytes. |
| Landmarks: 12 for each log, counted twice | 7 MB | 1 MB | A retirement names 4, if the log is replicated to its end. They are held once. |
| The rest of the admissions and removals | 7 MB | 5 MB | They are held once too. |

The last two rows now have 7 MiB of room to themselves, beside the 8 MiB that there was. With two busy logs at each gateway, year ten weighs 6.2 MB of the 7.3 that honest admins may use.

## The options

| | A replacement | A year | New rules | |
|---|--:|--:|---|---|
| B. Trusted runs and keys sent only on request | 440 B | 280 kB | A record without its runs | An archive cannot take that from a gateway, or it would call the machine's whole history suspect. So a gateway could not carry a removal, which is the last find against stubs. |
| B′. Only the landmarks so | 440 to 530 B | 260 kB | Fetch them later | Safe, since landmarks trust nothing more. But their hash takes the place of one, and equal digests would mean unlike trust. |
| D. A second graph | 0 | 55 kB | Two digests, and edges between the graphs | Not modelled. Only C and D can meet the year's aim. |
| **F. Whole records, lean in memory, and short on the wire** | **368 B** | **300 kB** | **None on who belongs** | Chosen. |

B, B′ and D are sums. F's are the records' own bytes, with one busy log. A signature is 64 bytes, and a replacement has two, a key and a hash. So whole records cannot bring a year under 160 kB.
We gave that aim up. 300 kB is an eighth of one percent of a year on the smallest plan that we found.

A *short form* names known machines by four bytes, leaves out a parent that came just before, and gives runs as differences. It is read against the heads in the receiver's `Hello`, which both ends know and nobody can change.
The sender turns it back and compares, and sends the whole record if they differ. The receiver turns it back before anything else sees it.

## The twelve finds

| Find against stubs | Here |
|---|---|
| Whether a record is taken, or is in vain, goes by a body that some lack (2) | Every machine has every body, and `rights.rs` is unchanged. |
| Records weigh more on archives than on gateways; a padded generation weighs too little (2) | The weight is one function of whole records. It does not go by their order, and never falls. |
| An unsigned stub sponsors a thief, or passes for the recovery key's (2) | A short form has its signature, and is checked as the record is. |
| A stub is never replaced: a laptop lacks a key, or a gateway its own retirement (2) | Nothing is stored short. |
| A retired gateway's key comes back as an archive | It is barred, as it always was. |
| A laptop calls an export damaged, or a gateway cannot carry a removal (2) | Couriers, tickets, the lifeline and all that a gateway sends have whole records. |

`experiments/model/turnover_model.py` has the weights and the short forms, with ids that start alike, names, lengths and signatures. It passed 1,000 histories, and catches each of seven planted mistakes.
Two of those were in the product. The discount went to the first machines *to arrive*, unless they had an address, and an admission was weighed against seats that had arrived before it.
With either, a thief could have tuned a flood to fill the archives and leave a gateway room, so that it went on publishing while they could take no removal. That was reasoned and modelled, and not played.

## What it costs

- **Memory.** Year ten takes 15 MB of a gateway's heap with two logs each, and 18 while a new roster replaces the old: 5.8 in bytes, 6.1 decoded, and twice 3.3 derived. [GROWTH.md](../docs/GROWTH.md#ten-years-of-churn) has the processes' peaks.
  A thief can fill the new room too. We slimmed each record by a third, replaced three maps by sorted lists, and find what is trusted only when somebody asks. Those were not measured one by one.
- **Two floods.** A thief's chain is now longer, so [two that meet](attack-on-turnover-and-standby.md#two-floods) outweighed a restatement, until [that closed what it had seen](closing-what-was-restated.md). They still outweigh a gateway's memory.
- **The link.** On real processes a replacement took 468 to 617 bytes in five runs, so the aim of 500 is met only at times. A gateway that had slept for many years moved 1.5 to 2.4 times the records that it lacked. We did not find out why.
- **A start** checks every signature. In year ten an admin's laptop took 35 s for it, in the small build on a machine with five times as much work as cores.
- **Landmarks.** If every copy of a retired gateway's last two batches is destroyed, up to 128 batches before them are suspect until an admin runs `vouch`. It used to take five batches, and then 15. A theft, and a log that is not seen on three archives, are named as before.
- **The card.** Each change writes the roster three times, which is 15 MB in year ten. A gateway that hears each change apart then writes 17 GB a year. Appending would end that, and was not built.

## What we got wrong

- We first gave the lesser of a past's two sizes to each record by itself. The model showed that this goes by the order of arrival, so it is the lesser of the two sums.
- We first had only gateways read short forms. But a thief can admit an archive's key as a gateway, and that archive would then have refused the very records that mend this.
- We expected a general compressor to do. By a count of its tokens it left 430 bytes, since most of what can go is known to the receiver and is not in the frame.
