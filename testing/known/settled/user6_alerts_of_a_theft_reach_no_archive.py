"""`theft_unanswered` is shown by no archive, so the daily check passes and no message is sent while a thief's data is
trusted.

The handbook says to ask "any archive or running laptop whether all is well", to put `notify` on two archives, and that
a laptop needs no running node. But this alert, and with it `unaccounted_members`, `void_members`, `doubted_removal` and
`contested_name`, exists only on an admin's laptop, and the handbook does not say so. That breaks P100 and P101. Right:
an archive with `notify` shows it, and tells of it. In the control the question is answered, and all agree that all is
well.
"""

# Play: 25 s, steady

from _user import *

mesh()
messages = tell()
put("gauge", "level.csv", b"thief\n", "--wait")
bm("ada", "remove", "gauge", "--yes", *([] if FAULT else ["--not-stolen", "--unclosed"]))
stands = "theft_unanswered" in alerts("ada")
need(stands == FAULT, "the laptop's alerts")
is_told = within(20, lambda: "theft_unanswered" in json.dumps(messages))
check = bm("a1", "status", "--check", check=False)
verdict(
    stands and not (is_told and check.returncode == 3),
    f"the shut laptop has {list(alerts('ada'))}; the archive's status --check exits {check.returncode}, and it sent {len(messages)} messages",
)
