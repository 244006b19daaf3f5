# last5: a gateway was told that every archive had lost its data

**Who found it.** The recorded check, with 416 gateways and a third of 30 archives dark, at `71aec974`. That record was lost. The model testers `tally` and `keel` each found a cause that fits it (`tally1`, `keel3`), and [keel1](keel1-gateway-is-told-that-every-archive-lost-a-file-that-all-hold.md) fits too.

**How it showed.** Three archives signed for a write while they were cut off. One lost its disk, and two were dark. `sync` said that every archive had lost data, and advised `write-off`. The gateway's copy was taken with no keys, the archives raised `keys_lost`, and reads of the station's older files were refused.

**Cause.** An unannounced write was called lost once fewer than three archives were unheard. That shows that one signer has lost it, and not that all have.

**Fix.** It is lost only when nobody is unheard, and until then it is unfound ([proving confirmed and lost](../proving-confirmed-and-lost.md)). An archive tells of lost keys only while every member is live, so a copy with no keys stops no read that a dark archive could answer.

**Cost.** As for [keel6](keel6-write-that-has-moved-to-three-dark-archives-is-proved-lost.md). The recorded check was not played again at that size.

**Test.** The settled scripts `tally1` and `keel3`, and `blindmesh-sim --losses --proofs`.
