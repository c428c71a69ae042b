"""The SDK's types against the description that the gateway serves: it can read all that may be sent."""

import json
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from msgspec import inspect

from tidewater import Options, _wire

Schema = dict[str, Any]
PLAIN = {
    "string": (inspect.StrType, inspect.DecimalType, inspect.UUIDType),
    "integer": (inspect.IntType,),
    "number": (inspect.FloatType,),
    "boolean": (inspect.BoolType,),
    "null": (inspect.NoneType,),
}


class Comparison:
    def __init__(self, schemas: dict[str, Schema]) -> None:
        self.schemas = schemas

    def forms(self, schema: Schema) -> Iterator[Schema]:
        if "$ref" in schema:
            yield from self.forms(self.schemas[schema["$ref"].rpartition("/")[2]])
        elif "oneOf" in schema:
            yield from (form for choice in schema["oneOf"] for form in self.forms(choice))
        elif isinstance(schema["type"], list):
            yield from ({**schema, "type": kind} for kind in schema["type"])
        else:
            yield schema

    def misfits(self, path: str, schema: Schema, ours: inspect.Type) -> Iterator[str]:
        choices = ours.types if isinstance(ours, inspect.UnionType) else (ours,)
        for form in self.forms(schema):
            tag = form.get("properties", {}).get("type", {}).get("enum", [None])[0]
            here = f"{path}({tag})" if tag else path
            fitting = [it for it in choices if getattr(it, "tag", None) in (None, tag)]
            found = [list(self.misfits_of_one(here, form, it)) for it in fitting if self.is_kind(form, it)]
            yield from min(found, key=len, default=[f"{here}: {form['type']} has no counterpart"])

    def is_kind(self, form: Schema, ours: inspect.Type) -> bool:
        if isinstance(ours, inspect.LiteralType):
            return bool(form["type"] == "string")
        nested = {"array": (inspect.CollectionType,), "object": (inspect.StructType, inspect.DictType)}
        return isinstance(ours, (inspect.AnyType, *{**PLAIN, **nested}[form["type"]]))

    def misfits_of_one(self, path: str, form: Schema, ours: inspect.Type) -> Iterator[str]:
        if isinstance(ours, inspect.LiteralType):
            yield from (f"{path}: {it}" for it in form.get("enum", ["any text"]) if it not in ours.values)
        elif isinstance(ours, inspect.CollectionType):
            yield from self.misfits(f"{path}[]", form["items"], ours.item_type)
        elif isinstance(ours, inspect.DictType):
            yield from self.misfits(f"{path}{{}}", form["additionalProperties"], ours.value_type)
        elif isinstance(ours, inspect.StructType):
            for field in ours.fields:
                if theirs := form.get("properties", {}).get(field.encode_name):
                    yield from self.misfits(f"{path}.{field.name}", theirs, field.type)
                elif field.required:
                    yield f"{path}.{field.name} is never sent"


def test_every_reply_that_the_gateway_describes_can_be_read(folder: Path) -> None:
    options = Options.from_folder(folder)
    handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=options.tls_context())
    with urllib.request.build_opener(*handlers).open(
        f"https://{options.gateways[0]}/v1/openapi.json"
    ) as file:
        schemas = json.load(file)["components"]["schemas"]
    # These may be null in a request, and are always filled in in a reply.
    for field, name in (("time_in_force", "TimeInForce"), ("self_trade", "SelfTrade")):
        schemas["Order"]["properties"][field] = schemas[name]
    misfits = Comparison(schemas).misfits("reply", schemas["Reply"], inspect.type_info(_wire.Reply))
    # The SDK asks none of the operator's questions about customers.
    assert [it for it in misfits if not it.startswith("reply(answer).answer(admin)")] == []
