"""`passphrase --from FILE` makes a byte order mark part of the passphrase, so the owner is locked out once the file is
deleted.

Windows PowerShell's `-Encoding utf8` and older Notepads write that mark, and nobody can see it. The right words are
then "not the passphrase", and the machine must be enrolled again. Requests, tickets and config.toml may have the mark.
That breaks P74's use. Right: the mark is skipped, or the file is refused. The control's file has none.
"""

# Play: 5 s, steady

from _user import *

bm("ada", "init", "--name", "ada")
file = ROOT / "passphrase.txt"
file.write_text("correct horse\r\n", encoding="utf-8-sig" if FAULT else "utf-8")
if bm("ada", "passphrase", "--from", file, check=not FAULT).returncode:
    verdict(False, "the file is refused")
file.write_text("correct horse\n")
os.environ["BLINDMESH_PASSPHRASE_FILE"] = str(file)
run = bm("ada", "status", check=False)
verdict(run.returncode, f"with the same words, status exits {run.returncode}: {run.stderr[:60]}")
