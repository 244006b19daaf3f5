# AES-GCM or ChaCha20-Poly1305: both, and the producer chooses

Status: current

**The problem.** Gateways encrypt, and many are ARM boards with no AES instructions, the Raspberry Pi 4
among them. Analysts decrypt years of data on laptops that have them. The first measurements, on a Xeon,
had AES-GCM four times as fast, and said nothing about the boards.

**How we approximated a board.** We had none. `experiments/ciphers/run.sh` builds our own `costs` example
against a copy of `ring` whose CPUID is masked. Without AES-NI, PCLMULQDQ and AVX, `ring` falls back to
vector-permute AES and 128-bit ChaCha, the same techniques that it uses on NEON. A second mask takes away
those vectors too. The clock and caches are still a Xeon's, and BLAKE3 keeps its wide vectors, so trust
only the ratios. GHASH falls back to scalar code here where NEON has a vector version, which is probably
unfair to AES.

Microseconds on one core, the best of 40, on a shared machine. Saving is the key, the cipher, the hash,
the label and the access record. Reading is the key schedule and the cipher.

| | Save 200 B | Save 29 kB | Save 12 MB | Read 29 kB | Read 12 MB |
|---|---|---|---|---|---|
| With AES instructions: AES-GCM | 2.0 | **15** | **4,611** | **5.6** | **2,256** |
| ChaCha20-Poly1305 | 2.0 | 29 | 9,431 | 16 | 7,118 |
| 128-bit vectors only: AES-GCM | 3.4 | 181 | 78,060 | 172 | 74,283 |
| ChaCha20-Poly1305 | **2.1** | **37** | **15,458** | **28** | **12,798** |
| No vectors: AES-GCM | 6.5 | 297 | 124,488 | 287 | 121,276 |
| ChaCha20-Poly1305 | **2.7** | **76** | **31,885** | **67** | **29,405** |

As a check on the method, `openssl speed` with the same features masked by `OPENSSL_ia32cap` gave 203 MB/s
for AES-GCM and 848 for ChaCha20-Poly1305: 4.2 times, against our 5.8.

**The choice.** Each wins by a wide margin somewhere: AES-GCM by 2 to 3 times with the instructions, and
ChaCha by 4 to 6 times without. An object's header names its cipher, the producer picks by its processor
(`Cipher::fastest`), and every reader knows both. That costs one byte and one `match`. The commitment
covers the byte, so no object opens under both. Labels always use ChaCha: they are read without the
header, and at 200 bytes the two tie.

**What it does not buy.** A gateway makes 40 MB a day, which is 0.4 s of this core with the worst row
above. The choice is for bulk imports and for readers. Had we needed to keep only one, it would have been
ChaCha, whose worst case is the milder.
