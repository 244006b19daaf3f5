# spec2: one dead address of a name stops all sending

**How it showed.** A model that tested our assumptions about outside services found it. The archives' names had an IPv6 and an IPv4 address, and the carrier dropped IPv6. The gateway had sent nothing after 100 s.

**Cause.** Addresses were tried in turn. The kernel gives the first about two minutes, and a dial ends after 30 s.

**Fix.** `tcp::connect` starts the next address after 0.8 s of silence, with the families in turn, and takes the first that answers. The script's gateway now drains in about a second.

**Why 0.8 s.** RFC 8305's 0.25 s is less than a satellite's round trip, so every dial there would send its hello twice, on a metered link. A link slower than 0.8 s does pay that, if the name has two addresses.

**Test.** `a_silent_address_does_not_keep_the_next_from_being_tried`, and the script in `testing/known/settled`.
