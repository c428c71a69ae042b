import os
import ssl
import tomllib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self


@dataclass(frozen=True)
class Options:
    """Where a client connects, and how long it keeps trying."""

    gateways: Sequence[str]
    """The `host:port` of each gateway's JSON API."""
    ca_file: str | os.PathLike[str] | None = None
    """The venue's `ca.pem`. Without it, the system's authorities are trusted."""
    patience_s: float = 10
    """How long connecting, a login, a query, or a look-up after a key's deadline may take."""
    retry_for_s: float = 10
    """For how long after the call a message is sent. Shorten it for orders that are worthless when late."""
    silence_s: float = 2
    """A gateway that answers nothing, or shows no new block, for this long is left for the next."""
    window: int = 1024
    """Messages of one class that may be without a fate. Submitting more waits."""
    preferred: int = 0
    """This many gateways are tried first, in the order given. The others follow in an order that each
    client draws for itself, so that a lost gateway's clients do not all land on the next."""
    regions: Mapping[str, int | str] = field(default_factory=dict, hash=False)
    """The region of each gateway, by its address. A second gateway is sought in another region."""

    def __post_init__(self) -> None:
        if isinstance(self.gateways, str) or not self.gateways:
            raise ValueError('gateways must be a list such as ["127.0.0.1:7400"]')
        if self.preferred < 0:
            raise ValueError("preferred must not be negative")
        if self.window < 1:
            raise ValueError("window must be at least 1")

    @classmethod
    def from_folder(cls, folder: str | os.PathLike[str] = "tidewater-data") -> Self:
        """Every gateway of the folder's `cluster.toml`, trusting its `ca.pem`."""
        cluster = tomllib.loads(Path(folder, "cluster.toml").read_text(encoding="utf-8-sig"))
        homes = {gateway["http"]: gateway.get("home") for gateway in cluster.get("gateway", [])}
        replicas = dict(enumerate(cluster.get("replica", [])))
        regions = {address: replicas.get(home, {}).get("region", 0) for address, home in homes.items()}
        return cls(list(homes), Path(folder, "ca.pem"), regions=regions)

    def tls_context(self) -> ssl.SSLContext:
        if self.ca_file is None:
            return ssl.create_default_context()
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(self.ca_file)
        return context
