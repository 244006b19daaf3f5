"""FORMAT.md, "The recovery phrase"."""

import hashlib

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from mnemonic import Mnemonic

from .conventions import OpeningKey, derive, require


def mesh_id(machine, sealing_key):
    return derive("blindmesh/1 mesh", machine + sealing_key)


class RecoveryKey:
    def __init__(self, phrase):
        secret = _secret(phrase.lower().split())
        self.signing_seed = derive("blindmesh/1 recovery signing", secret)
        self.machine = Ed25519PrivateKey.from_private_bytes(self.signing_seed).public_key().public_bytes_raw()
        self.opening_key = OpeningKey(derive("blindmesh/1 recovery opening", secret))
        self.mesh = mesh_id(self.machine, self.opening_key.sealing_key)


def _secret(words):
    require(len(words) == 24, "phrase-length")
    english = Mnemonic("english").wordlist
    bits = 0
    for word in words:
        require(word in english, "phrase-word")
        bits = bits << 11 | english.index(word)
    data = bits.to_bytes(33, "big")
    require(hashlib.sha256(data[:32]).digest()[0] == data[32], "phrase-checksum")
    return data[:32]
