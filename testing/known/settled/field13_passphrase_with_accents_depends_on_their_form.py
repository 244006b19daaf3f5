"""A passphrase is set from a file whose accents are separate marks. The same words open the keys with composed accents, as a
keyboard types them. A space at the end of the file's line draws a warning.

With --control both are composed.
"""

# Play: 5 s, steady

import unicodedata

from _known import *

mesh = Mesh.founded_with_archives()
ada, saved, typed = mesh.ada, mesh.root / "saved", mesh.root / "typed"
for file, form in [(saved, "NFD" if FAULT else "NFC"), (typed, "NFC")]:
    file.write_text(unicodedata.normalize(form, "la rivi\u00e8re en \u00e9t\u00e9 \n"), encoding="utf-8")
is_warned = "a space" in said(ada("passphrase", "--from", saved))
ada.env = {"BLINDMESH_PASSPHRASE_FILE": str(typed)}
opened = ada.may("s3-credentials")
verdict(opened.rc or not is_warned, f"warned of the space: {is_warned}; opened: {opened.rc == 0}")
