"""Overload: a few holders send far more cancels than a lowered capacity admits."""

import asyncio
import time

from audit.client.keys import new_key
from audit.client.pool import Pool
from audit.client.wire import Value, variant
from audit.load.cast import Cast, operate

CAPACITY, FULL_CAPACITY = 1000, 2_000_000
COPIES_PER_S = 800
GET_FLAT = variant("CancelAll", account=None, market=None, agent=None)


async def flood(pool: Pool, cast: Cast, seconds: float) -> None:
    """The first holder uses all of its keys and every gateway. The others keep to one of each."""
    await operate(pool, variant("SetCapacity", per_second=CAPACITY))
    await asyncio.sleep(0.5)
    start_s, count = time.monotonic(), 0
    while (elapsed_s := time.monotonic() - start_s) < seconds:
        while count < elapsed_s * COPIES_PER_S:
            count += 1
            for number, senders in enumerate(cast.heavy):
                # A holder that is throttled on cancels must still be able to get flat.
                action = GET_FLAT if count % 400 == 0 else variant("Cancel", order=new_key())
                entry = Value(sender=senders[count % len(senders)], key=new_key(), action=action)
                connection = await pool.pick(number or None)
                connection.end(connection.begin("Submit", entry=entry)[0])
        await asyncio.sleep(0.005)
    await operate(pool, variant("SetCapacity", per_second=FULL_CAPACITY))
