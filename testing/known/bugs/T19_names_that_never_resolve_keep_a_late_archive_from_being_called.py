"""A thief admits archives whose names never resolve, and those lookups take every thread that a gateway has for the addresses
beyond the first 64. An honest archive that came later has a name too, and is the only one in reach that knows of the
thief's removal. That breaks "a gateway that can reach one honest archive learns of a removal within 25 syncs".

Right: it hears within 25.
"""

# Play: 145 s, steady

from ..links import Firewall
from ..mesh import Mesh, free_address, knows, out, preload, syncs_until
from ..outcome import FAULT, verdict

THIEFS, PROMISED_SYNCS = 100, 25
HANGING = """
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>
#include <unistd.h>
int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    while (name && strstr(name, ".hangs")) pause();
    return ((typeof(&getaddrinfo))dlsym(RTLD_NEXT, "getaddrinfo"))(name, service, hints, found);
}
"""

with Mesh() as mesh:
    (gauge,), (tom,), admin = mesh.usual(), mesh.enrol("analyst", ["tom"], "--admin"), mesh.admin
    near, requests = mesh.archives, mesh.root / "thiefs"
    with open(requests, "w") as file:
        for name in (f"x{number}" for number in range(THIEFS)):
            words = "request", "--role", "archive", "--name", name, "--address", free_address(f"{name}.hangs")
            print(mesh.node(name).lines(*words)[0]["request"], file=file)
    tom.call("admit", "--role", "archive", "--out", mesh.root / "ticket", requests)
    syncs_until(admin, lambda: len(admin.lines("members")) > THIEFS, "the admission does not spread")
    mesh.host = "localhost"
    (far,) = mesh.enrol("archive", ["far"])
    far.address = far.address.replace("localhost", "127.0.0.1")
    syncs_until(admin, lambda: all(knows(it, "far") for it in near), "the honest admission does not spread")

    # The three that the gateway uses are parted from the new one, and from the admin.
    Firewall(near).guard(*near)
    Firewall([far]).guard(far, admin)
    gauge.env = preload(mesh, HANGING) if FAULT else {}
    for archive in near:
        archive.restart()
    gauge.start()
    syncs_until(gauge, lambda: knows(gauge, "far"), "the gateway does not hear of the honest archive")
    gauge.call("sync")
    far.start()
    admin.call("remove", "tom", "--yes")
    syncs_until(admin, lambda: "tom" in out(far), "the removal does not reach the new archive")
    for _ in range(PROMISED_SYNCS):
        gauge.call("sync")
    verdict("tom" in out(gauge), f"the gateway has not heard after {PROMISED_SYNCS} syncs", is_race=True)
