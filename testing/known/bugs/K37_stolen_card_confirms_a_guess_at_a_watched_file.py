"""A thief has a gateway's card, and guesses what a watched file that it once sent had in it. The thief has the card save the guess,
with one byte changed and no link. A right guess becomes a delta of a few bytes, and a wrong one does not.

That breaks P69. Right: the card treats both guesses alike, as it does with --no-compress (--control).
"""

# Play: 15 s, race

from _known import *

mesh = Mesh()
gauge, secret = mesh.gauge, os.urandom(200_000)
FAULT or gauge.configure("no-compress = true")
gauge.watch(mesh.logger)
assert gauge.deliver(file := mesh.logger / "survey.bin", secret)
gauge.settle(), gauge.stop()
Firewall([gauge], [])
card = gauge.image()


def size_of(guess):
    gauge.restore(card)
    file.write_bytes(bytes([guess[0] ^ 1]) + guess[1:])
    gauge.watch(mesh.logger)
    until(lambda: gauge.count("unreplicated"), "the guess is not saved")
    gauge("export", "--offline", stick := mesh.root / os.urandom(4).hex())
    return stick.stat().st_size


right, wrong = size_of(secret), size_of(os.urandom(200_000))
verdict(right < wrong / 2, f"a right guess takes {right} bytes, and a wrong one {wrong}")
