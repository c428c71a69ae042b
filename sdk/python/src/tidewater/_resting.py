"""Whether an order of this client's may rest. Fills go unseen here, so it errs towards yes."""

from collections.abc import Iterable
from uuid import UUID

from .outcomes import Effect, Placed, Quoted, Rejected, Unknown

# Of one sender. Past this, its orders are no longer told apart.
_MOST_KEYS = 1024


class Resting:
    def __init__(self) -> None:
        self._keys: dict[int, set[UUID]] = {}
        self._unnamed: dict[int, UUID] = {}
        """By sender: the greatest key behind ladders and other orders that are not in `_keys`."""

    def __bool__(self) -> bool:
        return bool(self._keys or self._unnamed)

    def ran(self, sender: int, key: UUID, effect: Effect, removes: Iterable[UUID], removes_all: bool) -> None:
        if isinstance(effect, Rejected):
            return
        keys = self._keys.pop(sender, set())
        keys.difference_update(removes)
        rests = isinstance(effect, Placed) and effect.resting > 0
        if rests and len(keys) < _MOST_KEYS:
            keys.add(key)
        elif rests or isinstance(effect, (Quoted, Unknown)):
            self._unnamed[sender] = max(self._unnamed.get(sender, key), key)
        elif removes_all:
            keys = {order for order in keys if order > key}
            if self._unnamed.get(sender, key) < key:
                del self._unnamed[sender]
        if keys:
            self._keys[sender] = keys
