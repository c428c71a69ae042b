"""Signing keys and idempotency keys."""

import hashlib
import itertools
import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

DEADLINE_MS, MOST_AHEAD_MS = 10_000, 1000
OPERATOR, ORACLE, PUBLIC = 0, 1, 0xFFFF_FFFE

_serial, _newest_ms = itertools.count(), 0


class Signer:
    def __init__(self, seed: bytes) -> None:
        self.seed = seed
        self._secret = Ed25519PrivateKey.from_private_bytes(seed)
        self.public_key = self._secret.public_key().public_bytes_raw()

    def answer(self, challenge: bytes, certificate: bytes) -> bytes:
        certificate_hash = hashlib.sha256(certificate).digest()
        return self._secret.sign(b"tidewater login v1" + challenge + certificate_hash)

    def consent(self, minter: int) -> bytes:
        return self._secret.sign(b"tidewater mint v1" + minter.to_bytes(4, "little"))


def new_key(age_ms: int = 0) -> bytes:
    """Keys of one age rise, even if the clock is set back."""
    global _newest_ms
    _newest_ms = max(_newest_ms, int(time.time() * 1000))
    return (_newest_ms - age_ms).to_bytes(6) + next(_serial).to_bytes(10)


def created_ms(key: bytes) -> int:
    return int.from_bytes(key[:6])
