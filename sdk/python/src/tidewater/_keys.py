import os
import secrets
from pathlib import Path
from typing import Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey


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

    def sign_login(self, challenge: str) -> str:
        """The signature that answers a gateway's challenge. Both are hexadecimal."""
        return self._secret.sign(b"tidewater login v1" + bytes.fromhex(challenge)).hex()
