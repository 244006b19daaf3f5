"""No ticket, and no laptop's request, survives the body of a mail, though the handbook says "you can send them by
mail".

Each is one line, of about 6,000 and 1,800 characters, and mail allows 998. With line breaks added, and every character
intact, they are called damaged, and the advice is to make them again, which gives the same line. That breaks P114.
Right: white space within them is skipped, since they have a checksum. The control only changes the line endings.
"""

# Play: 5 s, steady

from _user import *


def mailed(path):
    line = path.read_text().strip()
    width = 76 if FAULT else len(line)
    (ROOT / "mail").write_text("".join(line[at : at + width] + "\r\n" for at in range(0, len(line), width)))
    return ROOT / "mail"


bm("ada", "init", "--name", "ada")
request, ticket = ROOT / "request", ROOT / "ticket"
request.write_bytes(bm("ben", "request", "--role", "analyst", "--name", "ben").stdout)
admit = ("admit", "--role", "analyst", "--sync-timeout", "0s", "--out", ticket)
admitted = bm("ada", *admit, mailed(request), check=False)
if admitted.returncode:
    bm("ada", *admit, request)
joined = bm("ben", "join", mailed(ticket), check=False)
verdict(
    admitted.returncode or joined.returncode,
    f"admit exits {admitted.returncode}, and join {joined.returncode}: {joined.stderr[:50]}",
)
