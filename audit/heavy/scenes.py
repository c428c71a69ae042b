"""The runs, and the load that `tidewater bench` generates beside the audit's own clients."""

from dataclasses import dataclass

from audit.rig.layout import Table

MARKETS, PRICE = 40, 100_000
"""The generator's own markets, and the price around which it trades."""


@dataclass
class Scene:
    name: str
    rate: int
    seconds: int
    pace_us: int
    must_show: tuple[str, ...]
    """What a run has to have been through. Otherwise it proves nothing of it, and fails."""
    shards: int = 1
    capacity: int | None = None


_TRADING = ("stops that filled", "isolated fills that were forced", "moves of margin")
_STORE = ("archive_spans_made_total", "archive_store_reads_total")
_EDGE = ("relay_streams", *_STORE)
_ADMISSION = ("refused_by_engine_total", "takes that were cut", "closing orders of over 4 fills")
_FAST = ("seconds over 300,000",)

SCENES = {
    scene.name: scene
    for scene in [
        Scene("faults", 30_000, 170, 8000, _TRADING + _EDGE + _ADMISSION, 2, capacity=45_000),
        Scene("struck", 30_000, 170, 8000, (*_TRADING, *_EDGE, "struck"), capacity=45_000),
        Scene("upgrade", 20_000, 170, 8000, (*_TRADING, *_STORE, "finalized")),
        Scene("peak", 400_000, 50, 4000, (*_FAST, *_EDGE, "struck", "stops fired")),
    ]
}


def workload(scene: Scene, seed: int) -> Table:
    def group(name: str, senders: int, rate: float, mix: Table, **more: object) -> Table:
        terms = {"name": name, "senders": senders, "rate": int(rate), "mix": mix}
        return terms | {"role": "owner", "markets_each": 2} | more

    retry = {"copies": 2, "after_ms": 400, "to": "other", "until": "outcome"}
    crowd = {"senders_per_connection": 20, "retry": retry}
    making = {"quote": 44, "cancel": 44, "replace": 11, "take": 1}
    trading = {"limit": 26, "quote": 8, "cancel": 43, "take": 18, "cancel_all": 2}
    # An upgrade's generator is the previous release's, which may not know these.
    trading |= {} if scene.name == "upgrade" else {"stop": 2, "close": 1}
    deep = {"accounts_each": 10, "markets_each": 10, "resting_each": 2000}
    groups = [
        group("makers", 40, 0.8 * scene.rate, making, role="agent", skew=0.8, **deep),
        group("quiet", 2000, 0.15 * scene.rate, making, role="agent", skew=0.8, **crowd),
        group("owners", 500, 2000, trading, leverage=15, **crowd),
    ]
    if scene.capacity:
        groups += [
            group("probers", 4, 200, {"probe": 1}, markets_each=1, resting_each=2000, retry=retry),
            group("bulk", 4, 200, {"mass_quote": 3, "cancel_many": 1}, retry=retry),
            group("dusters", 4, 3000, {"dust": 1}, markets_each=MARKETS),
            group("flooders", 4, 20_000, {"take": 1, "flash": 1}, region="all", connections_each=3),
        ]
    burst = {"do": "burst", "group": "makers", "messages": 30_000, "every": 11.0}
    burst["times"] = scene.seconds // 11
    return {
        "name": scene.name,
        "seed": seed,
        "seconds": scene.seconds,
        "venue": {"markets": MARKETS, "accounts": 6000, "market_skew": 1.1}
        | {"topology": "continental"},
        "group": groups,
        "event": [
            burst | {"at": 4.0, "over_ms": 200, "mix": {"cancel": 1}},
            burst | {"at": 5.0, "over_ms": 3000, "mix": {"quote": 1}},
        ],
    }
