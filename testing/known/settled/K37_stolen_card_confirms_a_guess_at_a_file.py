"""A thief has a gateway's card, and guesses what a file that it once sent had in it. The thief saves the guess on the card,
with no link. A right guess becomes a delta of a few bytes, and a wrong one does not.

That breaks P69. Right: the card treats both guesses alike, as it does with --no-compress (--control).
"""

# Play: 5 s, steady

from _known import *

mesh = Mesh()
gauge, secret = mesh.gauge, os.urandom(200_000)
FAULT or gauge.configure("no-compress = true")
gauge.put("survey.bin", secret, "--wait")
Firewall([gauge], [])
card = gauge.image()


def size_of(guess):
    gauge.restore(card)
    gauge.put("survey.bin", guess)
    gauge("export", "--offline", stick := mesh.root / os.urandom(4).hex())
    return stick.stat().st_size


right, wrong = size_of(secret), size_of(os.urandom(200_000))
verdict(right < wrong / 2, f"a right guess takes {right} bytes, and a wrong one {wrong}")
