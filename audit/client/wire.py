"""Borsh encoding, driven by the `layout` blocks of docs/protocol.md.

The page itself is the schema, so the audit fails if the page and the venue ever disagree.
"""

import re
from io import BytesIO
from pathlib import Path
from types import SimpleNamespace
from typing import Any

PAGE = Path(__file__).parents[2] / "docs" / "protocol.md"

Value = SimpleNamespace
"""A struct, or a variant with its name in `kind`. An unnamed field is called `value`."""

Fields = list[tuple[str, str]]


def variant(kind: str, value: Any = None, **fields: Any) -> Value:
    return Value(kind=kind, **fields) if value is None else Value(kind=kind, value=value)


def _split(text: str) -> list[str]:
    """Splits at the commas that are outside all brackets."""
    parts, depth = [""], 0
    for char in text:
        depth += (char in "(<") - (char in ")>")
        if char == "," and depth == 0:
            parts.append("")
        else:
            parts[-1] += char
    return [part.strip() for part in parts if part.strip()]


def _fields(text: str) -> Fields:
    parts = _split(text)
    if ":" in text:
        return [(name, shape) for name, _, shape in (part.partition(": ") for part in parts)]
    return [("value", parts[0] if len(parts) == 1 else f"({text})")] if parts else []


ALIASES: dict[str, str] = {}
STRUCTS: dict[str, Fields] = {}
ENUMS: dict[str, dict[int, tuple[str, Fields]]] = {}


def _read_layouts() -> None:
    text = "".join(re.findall(r"```layout\n(.*?)```", PAGE.read_text(), re.DOTALL))
    text = re.sub(r",\s*\n\s*", ", ", re.sub(r" *#.*", "", text))
    variants: dict[int, tuple[str, Fields]] = {}
    for line in filter(str.strip, text.splitlines()):
        word, name, rest = [*line.split(maxsplit=2), ""][:3]
        if word == "type":
            ALIASES[name] = rest.removeprefix("= ")
        elif word == "struct":
            STRUCTS[name] = _fields(rest)
        elif word == "enum":
            variants = ENUMS[name] = {}
        else:
            variants[int(word)] = (name, _fields(rest))


class Codec:
    """Reads and writes one type."""

    def __init__(self, shape: str) -> None:
        while shape in ALIASES:
            shape = ALIASES[shape]
        self.shape = self.form = shape
        if match := re.fullmatch(r"(u|i|bytes)(\d+)", shape):
            self.form = "array" if match[1] == "bytes" else "integer"
            self.length = int(match[2]) // (1 if match[1] == "bytes" else 8)
            self.signed = match[1] == "i"
        elif match := re.fullmatch(r"(list|option|delimited)<(.*)>", shape):
            self.form, self.item = match[1], match[2]
        elif shape.startswith("("):
            self.form, self.items = "tuple", [it.rpartition(": ")[2] for it in _split(shape[1:-1])]
        elif shape not in ("bool", "bytes", "string"):
            self.form = "struct" if shape in STRUCTS else "enum"

    def read(self, stream: BytesIO) -> Any:
        match self.form:
            case "integer":
                return int.from_bytes(_take(stream, self.length), "little", signed=self.signed)
            case "array":
                return _take(stream, self.length)
            case "enum":
                kind, fields = ENUMS[self.shape][_take(stream, 1)[0]]
                values = {name: read(shape, stream) for name, shape in fields}
                if "kind" in values:
                    values["its_kind"] = values.pop("kind")
                return Value(kind=kind, **values)
            case "struct":
                return Value(**{name: read(shape, stream) for name, shape in STRUCTS[self.shape]})
            case "bool":
                return (False, True)[_take(stream, 1)[0]]
            case "option":
                return read(self.item, stream) if read("bool", stream) else None
            case "list":
                return [read(self.item, stream) for _ in range(read("u32", stream))]
            case "delimited":
                return read(self.item, BytesIO(read("bytes", stream)))
            case "tuple":
                return tuple(read(shape, stream) for shape in self.items)
        data = _take(stream, read("u32", stream))
        return data.decode() if self.form == "string" else data

    def write(self, value: Any) -> bytes:
        match self.form:
            case "integer":
                return int.to_bytes(value, self.length, "little", signed=self.signed)
            case "array":
                return bytes(value)
            case "enum":
                variants = ENUMS[self.shape]
                number = next(n for n, (kind, _) in variants.items() if kind == value.kind)
                return bytes([number]) + _write_fields(variants[number][1], value)
            case "struct":
                return _write_fields(STRUCTS[self.shape], value)
            case "bool":
                return bytes([value])
            case "option":
                return b"\0" if value is None else b"\1" + encode(self.item, value)
            case "list":
                return encode("u32", len(value)) + b"".join(encode(self.item, v) for v in value)
            case "delimited":
                return encode("bytes", encode(self.item, value))
            case "tuple":
                return b"".join(map(encode, self.items, value))
        data: bytes = value.encode() if self.form == "string" else value
        return encode("u32", len(data)) + data


class Codecs(dict[str, Codec]):
    def __missing__(self, shape: str) -> Codec:
        return self.setdefault(shape, Codec(shape))


def _take(stream: BytesIO, length: int) -> bytes:
    data = stream.read(length)
    if len(data) < length:
        raise ValueError("a value ends early")
    return data


def _write_fields(fields: Fields, value: Value) -> bytes:
    return b"".join(encode(shape, getattr(value, name)) for name, shape in fields)


def read(shape: str, stream: BytesIO) -> Any:
    return CODECS[shape].read(stream)


def encode(shape: str, value: Any) -> bytes:
    return CODECS[shape].write(value)


def decode_run(shape: str, data: bytes) -> list[Value]:
    """Decodes values that are laid end to end."""
    stream, values = BytesIO(data), []
    while stream.tell() < len(data):
        values.append(read(shape, stream))
    return values


def decode(shape: str, data: bytes) -> Value:
    (value,) = decode_run(shape, data)
    return value


CODECS = Codecs()
_read_layouts()
