"""Bad input and input past a limit, each on a connection of its own, beside the honest load."""

import asyncio
import contextlib
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from audit.client.keys import Signer, new_key
from audit.client.pool import RETRY_S, Pool
from audit.client.record import Recorder
from audit.client.stream import Stream
from audit.client.wire import Value, decode, encode, variant

NOT_NOW = ("Goodbye unavailable", "Refused Unavailable", "FeedEnded Unavailable")
"""A slow machine may give these instead, so the probe is made again."""


@dataclass
class _Probe:
    what: str
    frames: list[bytes]
    expected: str
    after_login: bool = False
    ignored: str = "Feed"


def _request(kind: str, **fields: Any) -> bytes:
    return encode("Request", variant(kind, **fields))


def _login(signer: Signer, challenge: bytes, certificate: bytes, version: int = 1) -> bytes:
    signature = signer.answer(challenge, certificate)
    return _request("Login", version=version, public_key=signer.public_key, signature=signature)


def _probes(
    sender: int, signer: Signer, challenge: bytes, certificate: bytes, elsewhere: bytes
) -> Iterator[_Probe]:
    newcomer, ping = Signer(b"\x5a" * 32), _request("Ping", id=0)
    relayed = _login(signer, challenge, elsewhere)
    for what, login in {
        "a login signed for another gateway's certificate": relayed,
        "a login signed for another challenge": _login(signer, bytes(32), certificate),
        "a login of another version": _login(signer, challenge, certificate, version=2),
        "a login with an unregistered key": _login(newcomer, challenge, certificate),
    }.items():
        yield _Probe(what, [login], "LoginFailed")
    yield _Probe("17 bad signatures", [relayed] * 17, "Goodbye invalid", ignored="LoginFailed")
    for what, frame in {
        "an empty frame": b"",
        "an unknown request": b"\xff",
        "a request that ends early": ping[:-1],
        "a request with a byte to spare": ping + b"\0",
        "a frame over 16 KiB": bytes(16 * 1024 + 1),
    }.items():
        yield _Probe(what, [frame], "Goodbye invalid")

    def submit(action: Value, age_ms: int = 0) -> list[bytes]:
        entry = Value(sender=sender, key=new_key(age_ms), action=action)
        return [_request("Submit", id=0, entry=entry)]

    def mint(proof: bytes) -> Value:
        return variant("MintAgent", public_key=newcomer.public_key, proof=proof)

    for what, action in {
        "a mint proved by the minter's key": mint(signer.consent(sender)),
        "a mint proved for another minter": mint(newcomer.consent(sender + 1)),
        "a grant of 1,025 markets": variant(
            "Grant", account=0, agent=sender, markets=list(range(1025)), expires=None
        ),
    }.items():
        yield _Probe(what, submit(action), "Refused Invalid", after_login=True)
    cancel = variant("Cancel", order=new_key())
    yield _Probe("a copy before the login", submit(cancel), "Refused NotLoggedIn")
    early = submit(cancel, age_ms=-3_600_000)
    yield _Probe("a key from an hour ahead", early, "Refused KeyInFuture", after_login=True)
    topic = {"asker": sender, "topic": variant("Trades", 0), "from": None}
    many = [_request("Subscribe", id=number, **topic) for number in range(1025)]
    yield _Probe("1,025 subscriptions", many, "FeedEnded TooManySubscriptions", after_login=True)


async def _hear(stream: Stream) -> str:
    """The next reply, in a word or two."""
    try:
        reply = decode("Reply", await stream.read())
    except (OSError, EOFError):
        return "closed"
    match reply.kind:
        case "Goodbye":
            return f"Goodbye {reply.reason.partition(':')[0]}"
        case "FeedEnded":
            return f"FeedEnded {reply.reason.kind}"
        case "Copy" if reply.verdict.kind == "Refused":
            return f"Refused {reply.verdict.value.kind}"
    return str(reply.verdict.kind if reply.kind == "Copy" else reply.kind)


async def _make(stream: Stream, probe: _Probe, login: bytes) -> str:
    if probe.after_login:
        stream.write(login)
        if (got := await _hear(stream)) != "LoggedIn":
            return got
    for frame in probe.frames:
        stream.write(frame)
    while (got := await _hear(stream)) == probe.ignored:
        pass
    return got


async def probe_guards(pool: Pool, recorder: Recorder, sender: int, signer: Signer) -> None:
    """Notes what each probe got, and what docs/protocol.md says that it gets."""
    with contextlib.closing(await pool.dial(0)) as other:
        elsewhere = other.certificate
    done: set[str] = set()
    while True:
        with contextlib.closing(await pool.dial(1)) as stream:
            session = decode("Reply", await stream.read()).challenge, stream.certificate
            left = (p for p in _probes(sender, signer, *session, elsewhere) if p.what not in done)
            if not (probe := next(left, None)):
                return
            got = await _make(stream, probe, _login(signer, *session))
        if got in NOT_NOW:
            await asyncio.sleep(RETRY_S)
        else:
            done.add(probe.what)
            recorder.write("probe", what=probe.what, expected=probe.expected, got=got)
