Status: current

# An archive learns that nobody can dial it

## The problem

Two archives keep one connection, whichever dialled it. So two of three could have dead addresses, dial the third, and all say that two more could be spared. When the third stopped, no laptop could read. A tester found that by moving two archives.

## Options

These were argued, and not measured.

| Option | Why not, or why |
|---|---|
| An archive dials its own address | That passes behind a closed firewall, and fails behind a router that does not turn packets round. |
| Alert if all of its connections are its own dials | The last archive to start looks just so. |
| A peer replaces the connection with a dial of its own | It cuts transfers short, and then the other end has had no caller. |
| The peer that cannot dial raises the alert | One archive with a strict firewall would blame all the others. |
| **Peers knock, and the archive that hears no caller raises the alert** | It needs no message, and the engine sees nothing of it. The alert travels in heartbeats, as others do. |

A knock is a handshake with the ALPN `knock`. Each archive knocks at the next three in the order of keys, after they connect and then every five minutes. So the cost for each archive does not grow with the mesh, and no radio pays anything.
The alert comes 40 s after a start, or 15 minutes after the last caller. No existing timer could serve, since heartbeats use the connection that is there.

The count of archives to spare is now less than the number that can be dialled, since a laptop needs one way in. `remove` asks the same question before it takes the last one.

## A wrong guess

We first went by the alert alone. But two archives with dead addresses cannot meet, so neither heard of the other's, and each counted one to spare. An archive now counts as a way in only if we have a connection to it.

## What is left

An address that only some can reach, such as one on a private network, raises nothing.
