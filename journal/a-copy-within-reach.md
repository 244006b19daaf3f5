# A copy within reach

Status: current

**The problem.** With shares, all of a station's keepers can be home servers that only dial. The gateway still uploads to an archive with an address, which keeps a copy. But nothing replaced that copy when its archive was retired. Gateways, laptops and other home servers then could not connect to any holder. Reads and pins go through a go-between, and five other things did not: [share4](bugs/share4-whole-copy-lacks-a-station.md), [share5](bugs/share5-wiped-gateway-never-shown.md), [share6](bugs/share6-home-never-catches-up.md), [share7](bugs/share7-sleeping-home-keeps-seals.md) and [share12](bugs/share12-recover-keys-misses-homes.md).

**The options.** These were argued, and only the last was built.

| Option | For | Against |
|---|---|---|
| Route each of the five through a go-between. | It stores nothing more, and works while any archive with an address is up. | It is five changes, and the sixth path would be found later. Bulk transfers and rewraps have no way through a go-between, so it needs new messages. |
| Give each producer one keeper with an address. | It is one line. | It helps only new data, which the upload puts on such an archive anyway. |
| Count a stretch as short until an archive with an address has it. | It is one rule in the repair, and makes the assumption of all five true. `drain --wait` waits for it. | It costs up to one more copy of such a station. |

**What stays.** An archive's copies count for 14 days after it goes dark. If it is the only holder with an address, those five wait for it, or for its removal. Repairing at once would copy a station's history at each reboot. If no archive with an address has room, nothing is copied.
