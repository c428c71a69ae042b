import re

from msgspec import Struct


def _snake_case(name: str) -> str:
    return re.sub(r"(?<!^)(?=[A-Z])", "_", name).lower()


class Plain(Struct, gc=False):
    """Plain data is never part of a cycle. Collecting large replies would cost more than decoding them."""


class Tagged(Plain, tag=_snake_case):
    """A JSON object whose `type` is the name of its class, in snake case."""
