# last5: a gateway was told that every archive had lost its data

**Who found it.** The recorded check, at the brief's size, with a release build of `71aec974`:

```sh
python3 -m testing.recorded --packets --gateways 416 --archives 30 --laptops 8 --dark --seconds 60 72113 record.jsonl
```

**What happened.** While the mesh was healing, `sync` on the gateway `bucket` exited with 3, and said that every archive had lost some of its data. That message advises saving the data again, and then `write-off`.
Only two archives lose their disks in that recording, and a third of the archives had been dark. So either the claim was false, or a write had fewer sound copies than its receipts said. **We do not know which.**

**What is known.** The record was lost with its machine, and the run was stopped by our time limit before its last checks. The judge found no other breach about that gateway in what had been recorded.
A second run of the seed, with no LTO and on a busy machine, did not show it in its first 320 s. That run was stopped while its mesh was still healing.

**Where to begin.** `Confirmed::has_untold_loss` gives the message, and [the question to the archives](../asking-what-is-lost.md) decides it. Darkness alone must never lead to it.
