"""Plants in what clients were told, and in the chain."""

from audit.checks import (
    chain,
    replies,
)
from audit.client.keys import DEADLINE_MS
from audit.client.wire import Value, variant
from audit.history import History
from audit.plants.tools import breaks, first_fill, first_ran, served


@breaks(replies.lost)
def an_acknowledged_key_is_in_no_block(history: History) -> None:
    copy = served(history)
    copy.replies = [Value(verdict=variant("Ack"))]
    del history.ran[copy.name]


@breaks(replies.lost)
def an_outcome_changes(history: History) -> None:
    served(history).verdict.outcome.height += 1


@breaks(replies.unanswered)
def a_copy_gets_silence(history: History) -> None:
    served(history).replies.clear()


@breaks(replies.refused_but_executed)
def a_refused_copy_runs(history: History) -> None:
    served(history).replies[-1].verdict = variant("Refused", variant("Unavailable"))


@breaks(replies.refused_but_executed)
def a_look_up_denies_a_key_that_ran(history: History) -> None:
    next(fate for _, _, fate in history.fates() if fate.kind == "Ran").kind = "NeverRan"


@breaks(replies.executed_twice)
def a_key_runs_again(history: History) -> None:
    history.blocks[len(history.blocks)].records.append(first_ran(history, "Placed")[1])


@breaks(replies.executed_twice)
def other_content_gets_the_outcome(history: History) -> None:
    served(history).request.entry.action.kind = "Other"


@breaks(replies.deadline)
def a_key_runs_after_its_deadline(history: History) -> None:
    history.blocks[first_ran(history, "Placed")[0] - 1].header.time += 2 * DEADLINE_MS


@breaks(replies.guards)
def a_relayed_login_is_accepted(history: History) -> None:
    next(note for note in history.notes if note.kind == "probe").got = "LoggedIn"


@breaks(chain.clock)
def the_clock_leaps_an_hour(history: History) -> None:
    next(history.updates("Block"))[1].update.block.header.time += 3_600_000


@breaks(chain.diverged)
def a_replica_has_another_state(history: History) -> None:
    block = next(history.updates("Block"))[1].update.block
    block.header = Value(**vars(block.header) | {"state": bytes(32)})


@breaks(chain.diverged)
def a_body_differs(history: History) -> None:
    next(history.updates("Block"))[1].update.block.body += b"\0"


@breaks(chain.diverged)
def an_archive_is_damaged_by_itself(history: History) -> None:
    said = "input-1-2 cannot be read"
    history.notes.append(variant("verified", node="follower-0", code=1, said=said))


@breaks(chain.block_order)
def a_cancel_follows_a_fill(history: History) -> None:
    history.blocks[first_fill(history)[0]].records.append(first_ran(history, "Cancelled")[1])


@breaks(chain.recovery)
def a_block_is_gone(history: History) -> None:
    history.blocks.popitem()
