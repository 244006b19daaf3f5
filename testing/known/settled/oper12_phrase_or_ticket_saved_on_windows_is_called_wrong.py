"""`recover` calls a right phrase "misspelt", and a right ticket not of this mesh, if Notepad or PowerShell saved the
file.

`join` and `admit` take the same forms. It is kin of user12.
"""

# Play: 5 s, race

from _ops import *

ada, A = mesh(3)
ada.put("level.csv", b"1.42\n", "--wait")
words, ticket, refused = phrase().decode() + "\r\n", (ROOT / "a0.request.ticket").read_text(), []
for n, form in enumerate(["utf-8-sig", "utf-16"] if FAULT else ["utf-8"]):
    (ROOT / "words.txt").write_bytes(words.encode(form)), (ROOT / "ticket.txt").write_bytes(ticket.encode(form))
    read = Node("nobody")(
        "recover",
        "read",
        "--stale",
        "--phrase-file",
        ROOT / "words.txt",
        "--from",
        A[0].dir,
        "-o",
        ROOT / f"out{n}",
        ok=False,
    )
    joined = Node(f"cara{n}")(
        "recover", "join", "--name", f"cara{n}", "--from", ROOT / "ticket.txt", data=phrase(), ok=False
    )
    refused += [f"{form}: {run.err}" for run in (read, joined) if run.rc]
verdict(refused, f"refused: {refused}")
