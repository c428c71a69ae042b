"""Builds the scanner, whose types and decoders come from docs/protocol.md like the client's."""

import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

from audit.client.wire import ALIASES, CODECS, ENUMS, STRUCTS, Fields

DERIVE = "#[derive(Clone, Debug, PartialEq, Eq, Hash)]"


def _rust(shape: str) -> tuple[str, str]:
    """Its type, and an expression that reads one from `input`."""
    codec = CODECS[shape]
    match codec.form:
        case "integer":
            return codec.shape, f"{codec.shape}::from_le_bytes(array(input))"
        case "array":
            return f"[u8; {codec.length}]", "array(input)"
        case "bool":
            return "bool", "tag(input) == 1"
        case "bytes" | "string":
            return "Vec<u8>", "counted(input).to_vec()"
        case "struct" | "enum":
            return codec.shape, f"{codec.shape}::read(input)"
        case "tuple":
            types, reads = zip(*map(_rust, codec.items), strict=True) if codec.items else ((), ())
            return f"({', '.join(types)})", f"({', '.join(reads)})"
    item, read = _rust(codec.item)
    return {
        "option": (f"Option<{item}>", f"(tag(input) == 1).then(|| {read})"),
        "list": (f"Vec<{item}>", f"(0..count(input)).map(|_| {read}).collect()"),
        "delimited": (item, f"(count(input), {read}).1"),
    }[codec.form]


def _parts(fields: Fields, visibility: str = "") -> tuple[str, str]:
    """What follows a name in its declaration, and in the expression that reads it."""
    parts = {name: _rust(shape) for name, shape in fields}
    if not parts:
        return "", ""
    if list(parts) == ["value"]:
        return f"({parts['value'][0]})", f"({parts['value'][1]})"
    types = ", ".join(f"{visibility}{name}: {it[0]}" for name, it in parts.items())
    reads = ", ".join(f"{name}: {it[1]}" for name, it in parts.items())
    return f" {{ {types} }}", f" {{ {reads} }}"


def _reader(name: str, body: str) -> str:
    return f"impl {name} {{ pub fn read(input: &mut &[u8]) -> Self {{ {body} }} }}"


def _declarations() -> Iterator[str]:
    for name in ALIASES:
        yield f"pub type {name} = {_rust(name)[0]};"
    for name, fields in STRUCTS.items():
        types, reads = _parts(fields, "pub ")
        yield f"{DERIVE} pub struct {name}{types}"
        yield _reader(name, f"Self{reads}")
    for name, variants in ENUMS.items():
        parts = [(number, kind, *_parts(fields)) for number, (kind, fields) in variants.items()]
        yield f"{DERIVE} pub enum {name} {{ {', '.join(it[1] + it[2] for it in parts)} }}"
        arms = "".join(f"{number} => Self::{kind}{reads}, " for number, kind, _, reads in parts)
        yield _reader(name, f'match tag(input) {{ {arms}n => panic!("a {name} of kind {{n}}") }}')


def build_scanner(folder: Path) -> Path:
    schema, program = folder / "schema.rs", folder / "scan"
    schema.write_text("\n".join(_declarations()))
    source = Path(__file__).with_name("scan") / "main.rs"
    command: list[str | Path] = ["rustc", "--edition=2024", "-O", source, "-o", program]
    subprocess.run(command, env=os.environ | {"SCHEMA": str(schema)}, check=True)
    return program
