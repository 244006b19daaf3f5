# latch8: a removed admin and a removed archive can remove others

**Who found it.** The model that mended [latch1](latch1-a-retired-archive-stops-every-gateway-for-good.md), by reasoning about that fix. It has not been played.

**How it shows.** A thief has a removed admin's laptop, and a removed archive that still answers at its address. The archive shows a gateway a backdated removal of an honest machine. The gateway takes that, and passes it on. It lasts until a restatement, and opens no data to the thief.

**Cause.** A gateway must heed a removal that only a removed archive shows, since a thief may have removed the honest archives first. Before, it waited for such a record and then refused it, which stopped every gateway until a restatement. So the same thief had an outage already, but removing machines took a member's help. That is a weaker promise than `2e17df333` made.

**What was tried.** [The design page](../every-write-opens.md#a-removal-that-is-awaited) has three other rules, of which two leak data and one stops gateways with no thief. The next to try is that of `K33`: a gateway heeds such a removal for its own seals, and the mesh doubts it until an admin has decided.
