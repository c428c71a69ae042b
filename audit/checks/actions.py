"""What an action is made of."""

from audit.client.wire import Value


def placement_of(action: Value) -> Value | None:
    if action.kind not in ("PlaceWith", "PlaceLabelled"):
        return None
    placement: Value = vars(action.value).get("placement", action.value)
    return placement


def order_of(action: Value) -> Value | None:
    if placement := placement_of(action):
        order: Value = placement.order
        return order
    field = {"Place": "value", "Replace": "order"}.get(action.kind)
    return getattr(action, field) if field else None


def may_take(action: Value) -> bool:
    order = order_of(action)
    return order is not None and order.time_in_force.kind != "PostOnly"


def is_closing(action: Value) -> bool:
    order = order_of(action)
    kinds = ("PostOnly", "FillOrKill")
    return order is not None and bool(order.reduce_only) and order.time_in_force.kind not in kinds


def predecessor_of(action: Value) -> bytes | None:
    """The key that it replaces or amends."""
    after = getattr(placement_of(action), "after", None)
    return after.value if after else vars(action).get("old")


def is_amendment(action: Value) -> bool:
    after = getattr(placement_of(action), "after", None)
    return after is not None and after.kind == "Amend"


def quotes_of(ladder: Value) -> list[tuple[str, int, int, int]]:
    """The side, slot, price and size of each quote that is not empty."""
    sides = ("Buy", ladder.bids), ("Sell", ladder.asks)
    return [
        (side, slot, price, size)
        for side, quotes in sides
        for slot, (price, size) in enumerate(quotes)
        if size
    ]


def grant_of(action: Value) -> Value | None:
    """The terms of a grant to trade. `tidewater link` makes its own with `Delegate`."""
    if action.kind == "Delegate":
        terms: Value = action.value
        return terms
    return action if action.kind == "Grant" else None


def list_price(action: Value) -> int:
    if action.kind == "Quote":
        return max(1, len(quotes_of(action.value)))
    if grant := grant_of(action):
        return max(1, len(grant.markets))
    return max(1, len(action.orders)) if action.kind == "CancelMany" else 1


def rejection_of(effect: Value) -> str | None:
    return effect.value.kind if effect.kind == "Rejected" else None
