"""Signs an action as Hyperliquid's clients do: MessagePack, Keccak and EIP-712."""

import json
from typing import Any

import msgpack  # type: ignore[import-untyped]
from coincurve import PrivateKey
from Crypto.Hash import keccak


def _hash(*parts: bytes) -> bytes:
    return keccak.new(data=b"".join(parts), digest_bits=256).digest()


_DOMAIN = _hash(
    _hash(b"EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)"),
    _hash(b"Exchange"),
    _hash(b"1"),
    (1337).to_bytes(32),
    bytes(32),
)


def signed(secret: bytes, action: dict[str, Any], nonce: int, network: bytes) -> bytes:
    """The body of a request to `/exchange`. The network is `a` or `b`."""
    action_hash = _hash(msgpack.packb(action), nonce.to_bytes(8), b"\0")
    agent = _hash(_hash(b"Agent(string source,bytes32 connectionId)"), _hash(network), action_hash)
    raw = PrivateKey(secret).sign_recoverable(_hash(b"\x19\x01", _DOMAIN, agent), hasher=None)
    signature = {"r": f"0x{raw[:32].hex()}", "s": f"0x{raw[32:64].hex()}", "v": 27 + raw[64]}
    return json.dumps({"action": action, "nonce": nonce, "signature": signature}).encode()
