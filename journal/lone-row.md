# What a lone row costs the radio

Status: current

A station that sends one reading at a time pays mostly for what goes with it. On an open connection to one of three archives, a row cost
658 B of TCP payload, both ways together. It now costs 431 B: 261 up and 170 down. The frames are in [PROTOCOL.md](../docs/PROTOCOL.md).

## Up: a batch that follows the last

A batch's producer, predecessor, capsule, position and era mostly follow from the last batch in the same lane of the connection. A *sequel* leaves them out,
and a small one encloses its bodies, so that it needs no `Offer` and no `Data`. The archive puts the batch together again and checks its signature as ever.
So nothing that is stored or signed has changed, and two ends that disagree about the last batch can only fail that check.

## Down: three receipts

| | Bytes | |
|---|---|---|
| Three signatures, and nothing that the gateway knows | 216 | |
| The same, with the signers left out when they are the last batch's | 200 | More state at both ends, for 16 B. |
| Half-aggregated signatures | about 150 | Cryptography of our own, which no library that we use has. |
| **Two signatures, and the word of the archive that sends them** | 170 | Chosen. The connection already proves who says it. |

At first the word counted by itself. An attack test then showed that an archive could send two worthless signatures and still be counted as a holder.
That gave it nothing that it could not have signed, but a frame that fails should count for nothing, so now the word counts only beside two good signatures.
