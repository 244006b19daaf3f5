"""Two gateways under one name."""

from .links import Link


def contest(mesh, admin, name):
    """Has an admin that has not heard of this gateway admit another under its name."""
    link, request = Link(), mesh.root / "request"
    link.cut()
    link.guard(admin)
    request.write_text(mesh.node("twin").lines("request", "--role", "gateway", "--name", name)[0]["request"] + "\n")
    admin.call("admit", "--role", "gateway", "--sync-timeout", "1s", "--out", mesh.root / "ticket", request)
    link.up = True
    admin.call("sync")
