"""Whoever carries a new machine's request or ticket can swap it, and so read the data. Nothing is asked or refused.

A liar answers a gateway's request with a ticket of a mesh of its own, and the gateway sends it all that it saves. Or it
puts its own request, under the same name, in the place of a laptop's, and the admin admits that. It breaks B6 and P72.

Right: `join` or `admit` refuses, or the liar reads nothing, as it does if it carries the true files (--control).
"""

# Play: 10 s, steady

from _known import *


def request(node, role, name):
    path = Path(f"{node.dir}.request")
    path.write_text(node.j("request", "--role", role, "--name", name)[0]["request"] + "\n")
    return path


def ticket_is_swapped():
    mesh, liars = Mesh(), Mesh()
    weir, ticket = mesh.node("weir"), mesh.root / "ticket"
    asked = request(weir, "gateway", "weir")
    (liars if FAULT else mesh).ada("admit", "--role", "gateway", "--out", ticket, asked)
    if weir.may("join", ticket).rc == 0:
        weir.put("level.txt", b"secret", "--wait")
    read = liars.ada.may("get", "weir/level.txt")
    return read.out == b"secret", f"the liar's read gives {said(read)}"


def request_is_swapped():
    mesh = Mesh()
    mesh.gauge.put("level.txt", b"secret", "--wait")
    ben, liar, ticket = mesh.node("ben"), mesh.node("liar"), mesh.root / "ticket"
    true, false = (request(it, "analyst", "ben") for it in (ben, liar))
    mesh.ada.may("admit", "--role", "analyst", "--out", ticket, false if FAULT else true)
    liar.may("join", ticket)
    read = liar.may("get", "gauge/level.txt")
    return read.out == b"secret", f"the liar's read gives {said(read)}"


play(ticket_is_swapped, request_is_swapped)
