"""Alice rests an ask, with nothing but the generated client."""

import hashlib
import ssl
import sys
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from keys import rising_keys
from venue import AuthenticatedClient, Client, models
from venue.api.default import challenge, login, submit, tickers

gateway, folder = sys.argv[1], Path(sys.argv[2])
tls = ssl.create_default_context(cafile=folder / "ca.pem")
options = {"base_url": f"https://{gateway}", "verify_ssl": tls, "httpx_args": {"trust_env": False}}
secret = Ed25519PrivateKey.from_private_bytes(bytes.fromhex((folder / "secrets/alice.key").read_text()))

public = Client(**options)
hello = challenge.sync(client=public)
host = hashlib.sha256(f"host:{gateway.split(':')[0]}".encode()).digest()
signature = secret.sign(b"tidewater login v1" + bytes.fromhex(hello.challenge) + host).hex()
public_key = secret.public_key().public_bytes_raw().hex()
body = models.Login(public_key=public_key, challenge=hello.challenge, signature=signature)
alice = AuthenticatedClient(token=login.sync(client=public, body=body).token, **options)

order = models.Order(account=0, market="BTC-PERP", side=models.Side.SELL, size="0.003", price="50005")
action = models.ActionPlace(type_=models.ActionPlaceType.PLACE, order=order)
keys = rising_keys(hello.time_ms)
placed = submit.sync(client=alice, body=models.Submission(key=next(keys), action=action))
assert placed.outcome.effect.resting == "0.003", placed
assert tickers.sync(client=alice, market="BTC-PERP").tickers[0].ask.price == "50005"

made = [next(keys) for _ in range(1_000)]
assert made == sorted(set(made))
assert {key.version for key in made} == {7}
