"""What a client of Hyperliquid's API was told, against what the blocks say."""

import json
from collections import defaultdict
from collections.abc import Iterator

from audit.client.keys import created_ms
from audit.client.wire import Value
from audit.history import History

NOT_THIS_COPY = ("429", "503")


def told(page: str) -> str:
    """`resting`, `filled`, `error`, `refused`, or `doubt` if it says nothing for sure."""
    head, _, body = page.partition("\r\n\r\n")
    status = head[9:12]
    if status in NOT_THIS_COPY:
        return "refused"
    if status != "200" or not body.endswith("}"):
        return "doubt"
    answer = json.loads(body)
    return (
        next(iter(answer["response"]["data"]["statuses"][0]))
        if answer["status"] == "ok"
        else "error"
    )


def _due(effect: Value) -> str:
    if effect.kind == "Placed" and (effect.resting or effect.filled):
        return "resting" if effect.resting else "filled"
    return "error"


def links(history: History) -> Iterator[str]:
    senders = {note.sender for note in history.notes if note.kind == "linked"}
    effects: dict[int, list[Value]] = defaultdict(list)
    for _, record in history.records("Ran"):
        if record.entry.sender in senders:
            effects[created_ms(record.entry.key)].append(record.effect)
    posts: dict[int, list[Value]] = defaultdict(list)
    for note in history.notes:
        if note.kind == "posted":
            posts[note.nonce].append(note)
    for nonce, ran in effects.items():
        if len(ran) > 1:
            yield f"the request with nonce {nonce} ran {len(ran)} times"
        if all(post.is_forged or told(post.page) == "refused" for post in posts[nonce]):
            yield f"the request with nonce {nonce} ran, though it was forged or always refused"
    for nonce, copies in posts.items():
        due = _due(effects[nonce][0]) if nonce in effects else "error"
        for post in copies:
            if told(post.page) not in (due, "refused", "doubt"):
                yield f"request {nonce} did {effects.get(nonce)}, and got {post.page!r}"
