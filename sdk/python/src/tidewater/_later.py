"""Takes out of a reply what a later release has added, and keeps all the rest.

New fields, and new words for a reason, a cause or a refusal, need nothing: the decoder takes them."""

from typing import Any, get_args

import msgspec

from .actions import Action
from .outcomes import Effect
from .streams import Record, Update


def _tags(union: object) -> set[object]:
    return {member.__struct_config__.tag for member in get_args(union)}


_EFFECTS, _RECORDS, _UPDATES = _tags(Effect), _tags(Record), _tags(Update)


def known_part(reply: Any) -> Any:
    """`None` for an update of a new kind."""
    match reply:
        case {"type": "feed", "update": {"type": str(kind)}} if kind not in _UPDATES:
            return None
    return _pared(reply)


def _pared(value: Any) -> Any:
    if isinstance(value, list):
        return [_pared(item) for item in value]
    if not isinstance(value, dict):
        return value
    return {name: _field(name, field) for name, field in value.items()}


def _field(name: str, value: Any) -> Any:
    match name, value:
        case "effect", {"type": str(kind)} if kind not in _EFFECTS:
            return {"type": "unknown"}
        case "action", dict():
            return value if _is_known(value) else None
        case "records", list():
            return [_pared(record) for record in value if not _is_new(record)]
    return _pared(value)


def _is_new(record: Any) -> bool:
    return isinstance(record, dict) and str(record.get("type")) not in _RECORDS


def _is_known(action: Any) -> bool:
    try:
        msgspec.convert(action, Action)
    except msgspec.ValidationError:
        return False
    return True
