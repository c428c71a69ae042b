import hashlib
import os
import secrets
from pathlib import Path
from typing import Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .actions import MintAgent


class SigningKey:
    """A sender's Ed25519 key pair. A key file holds its 32-byte seed as 64 hex digits."""

    def __init__(self, seed: bytes) -> None:
        self._secret = Ed25519PrivateKey.from_private_bytes(seed)
        self.public_key: str = self._secret.public_key().public_bytes_raw().hex()

    @classmethod
    def generate(cls) -> Self:
        return cls(secrets.token_bytes(32))

    @classmethod
    def read(cls, path: str | os.PathLike[str]) -> Self:
        try:
            return cls(bytes.fromhex(Path(path).read_text(encoding="utf-8-sig")))
        except ValueError:
            raise ValueError(f"{path}: a key file holds 64 hex digits") from None

    def write(self, path: str | os.PathLike[str]) -> None:
        """Makes a file that only its owner can read. It never overwrites one."""
        with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "w") as file:
            file.write(self._secret.private_bytes_raw().hex() + "\n")

    def sign_login(self, challenge: str, certificate: bytes) -> str:
        """Answers the challenge of the gateway that showed this DER certificate. Text is hexadecimal."""
        message = b"tidewater login v1" + bytes.fromhex(challenge) + hashlib.sha256(certificate).digest()
        return self._secret.sign(message).hex()

    def mint(self, minter: int) -> MintAgent:
        """The action by which the sender `minter`, and no other, can register this key as its agent."""
        proof = self._secret.sign(b"tidewater mint v1" + minter.to_bytes(4, "little"))
        return MintAgent(self.public_key, proof.hex())
