"""A client's judgement of its first gateway, against a second that it keeps warm.

A late message may mean a failed gateway or a busy venue, and copies would make the latter worse. Pings tell
them apart. A late message has the first gateway pinged. If that stays silent or says that it ails, the second
is pinged. If the second answers first, does not ail, or shows blocks that the first lacks, traffic is
diverted to it until the first is well again. If it is still being beaten after a second the two swap places,
unless the other's pings are late too. It is then on trial as the second, and left only if it does not get
well.

A message is watched wherever it went. One that is late at the second gateway has that gateway pinged, and
follows to the first if the second stays silent or ails.

It follows the Rust SDK's `failover/pair.rs`, which explains each constant. Times are in seconds."""

import math
import random
from dataclasses import dataclass
from typing import Literal, TypeAlias

_FIRST_GUESS_S = 0.05
_LEAST_PATIENCE_S = 0.03
_LONGEST_PATIENCE_S = 5
_MESSAGES_PER_COPY = 32
_MOST_SAVED_COPIES = 4
_PINGS_PER_SILENCE = 4
_SPARE_PING_S = 10
_COMPARING_S = 0.06
_LAST_MOVE_S = 0.15
_CONVINCING_PINGS = 8
_GRACE_S = 0.005
_NOISE_S = 0.008
_ALARMING_S = 0.025
_LIMP_S = 1
_IDLE_FACTOR = 8
_TRIAL_S = 2
_REST_FACTOR = 16
_BEHIND_BLOCKS = 3

Step: TypeAlias = Literal[
    "ping first", "ping second", "first is silent", "second is unwell", "second is silent", "swap"
]


def _outdoes(wait_s: float, other_s: float) -> bool:
    return wait_s * 1.25 + _NOISE_S < other_s


@dataclass
class _Pings:
    due_s: float
    sent_s: float = 0
    answered_s: float = 0
    unanswered: bool = False
    was_paused: bool = False
    least_s: float | None = None
    excess_s: float = 0
    last_excess_s: float = 0
    height: int = 0
    ails: bool = False

    def send(self, now_s: float, every_s: float) -> None:
        self.sent_s, self.unanswered, self.due_s = now_s, True, now_s + every_s
        self.was_paused = False

    def late_after_s(self) -> float:
        return (_FIRST_GUESS_S if self.least_s is None else self.least_s) * 1.25 + _GRACE_S

    def answered(self, now_s: float, height: int, ails: bool) -> float:
        self.unanswered, self.answered_s, self.height, self.ails = False, now_s, height, ails
        if self.was_paused:
            return _FIRST_GUESS_S if self.least_s is None else self.least_s
        took_s = max(now_s - self.sent_s, 0)
        self.least_s = took_s if self.least_s is None else min(took_s, self.least_s * 1.125 + 0.0001)
        self.excess_s = (7 * self.excess_s + took_s - self.least_s) / 8
        self.last_excess_s = took_s - self.least_s
        return took_s

    def late_s(self, now_s: float) -> float:
        """How late the newest ping was, or is by now."""
        return now_s - self.sent_s - self.late_after_s() if self.unanswered else self.last_excess_s

    def is_unwell(self, now_s: float) -> bool:
        """Whether it says that it ails, or its last word that it does not is out of date."""
        return self.ails or (self.unanswered and self.late_s(now_s) >= _ALARMING_S)


class Pair:
    def __init__(self, silence_s: float) -> None:
        self.diverted = False
        """New messages go to the second gateway."""
        self.patience_s = 2 * _FIRST_GUESS_S
        self._silence_s = silence_s
        self._usual_s: float | None = None
        self._saved_messages = 0
        self._first = _Pings(0)
        self._second: _Pings | None = None
        self._heard_s = 0.0
        self._asked_s = -math.inf
        """When a late message last had the first gateway pinged."""
        self._rest_until_s = -math.inf
        """Until then no message has either gateway pinged, since both are swamped."""
        self._was_late = False
        self._beaten_since_s: float | None = None
        self._passed = self._alarm = self._nearer = 0
        self._trial_until_s: float | None = None
        """When a second gateway that was beaten as the first is left."""
        self._second_passed = 0

    def second_opened(self, now_s: float) -> None:
        self._second, self._nearer = _Pings(now_s), 0

    def closed(self, now_s: float, first: bool) -> None:
        """If the first has ended, the second takes its place, or else the next to open."""
        if first:
            self._first = self._second or _Pings(now_s)
            self._first.due_s = self._heard_s = now_s
            self._alarm = 0
        self._second, self.diverted, self._beaten_since_s = None, False, None
        self._trial_until_s, self._second_passed = None, 0

    def wants_second(self, now_s: float) -> bool:
        overdue = self._first.unanswered and now_s >= self._late_at_s() + 10 * _ALARMING_S
        return self._beaten_since_s is not None or self._first.ails or self._alarm > 4 or overdue

    def sent(self) -> None:
        self._saved_messages = min(self._saved_messages + 1, _MOST_SAVED_COPIES * _MESSAGES_PER_COPY)

    def heard(self, at_s: float) -> None:
        self._heard_s = max(self._heard_s, at_s)

    def waited(self, wait_s: float) -> None:
        wait_s = min(wait_s, 2 * self.patience_s)
        self._usual_s = (7 * (self._usual_s or min(wait_s, _FIRST_GUESS_S)) + wait_s) / 8
        self.patience_s = max(min(2 * self._usual_s, _LONGEST_PATIENCE_S), _LEAST_PATIENCE_S)

    def review_at_s(self, sent_s: float) -> float:
        return sent_s + self.patience_s * 0.75

    def review(self, now_s: float, sent_s: float, is_cancel: bool, at_second: bool = False) -> float | None:
        """When to ask again about a message in flight, or `None` to send it to the other gateway too."""
        waited_s, patience_s = now_s - sent_s, self.patience_s
        if self.diverted and not at_second:
            return None
        if now_s < self.review_at_s(sent_s):
            return self.review_at_s(sent_s)
        if self.diverted and self._first.unanswered:
            return now_s + waited_s / 4
        silence_s = patience_s / (8 if is_cancel else 2)
        is_suspect = now_s >= self._heard_s + silence_s or waited_s >= patience_s * 1.5
        if at_second and self._second:
            if self._second.is_unwell(now_s):
                return None
            if not self._second.unanswered and now_s >= self._ping_again_s(sent_s, self._second.sent_s):
                self._second.due_s = now_s
        elif is_suspect and now_s >= self._ping_again_s(sent_s, self._asked_s):
            self._first.due_s = self._asked_s = now_s
            if self._second and waited_s >= patience_s * 1.5:
                self._second.due_s = now_s
        if waited_s < patience_s:
            return sent_s + patience_s
        if is_cancel and self._second and self._saved_messages >= _MESSAGES_PER_COPY:
            self._saved_messages -= _MESSAGES_PER_COPY
            return None
        return now_s + waited_s / 4

    def first_answered(self, now_s: float, height: int, ails: bool) -> None:
        late_s = now_s - self._late_at_s()
        self._first.answered(now_s, height, ails)
        still_ails = self.diverted and ails and self._second is not None and not self._second.is_unwell(now_s)
        is_behind = self._is_behind() and (self.diverted or not self._first.was_paused)
        if ails and self._second:
            self._second.due_s = now_s
        self._heard_s, self._was_late, self.diverted = now_s, late_s >= 0, False
        self._alarm = min(self._alarm + 4, 16) if late_s >= _ALARMING_S else max(self._alarm - 1, 0)
        self._passed += not self._was_late
        shared_s = min(self._second.late_s(now_s) if self._second else 0, self._first.last_excess_s)
        if still_ails or is_behind:
            self._beaten(now_s)
        elif shared_s >= _ALARMING_S and not ails:
            # Thousands of clients that kept comparing would keep every gateway late.
            rest_s = min(_REST_FACTOR * shared_s, self._silence_s / _PINGS_PER_SILENCE)
            self._first.due_s = self._rest_until_s = now_s + rest_s
            self._was_late, self._beaten_since_s = False, None
        elif self._passed > _CONVINCING_PINGS:
            self._beaten_since_s = None

    def second_answered(self, now_s: float, height: int, ails: bool) -> None:
        first, second = self._first, self._second
        if second is None:
            return
        prompt_s = second.late_after_s()
        # One that ails and yet shows new blocks is only slow, and so better than one that is silent.
        goes_on = second.answered_s >= self._late_at_s() and height > max(second.height, first.height)
        took_s = second.answered(now_s, height, ails)
        is_current = not ails and height + _BEHIND_BLOCKS > first.height
        is_nearer = first.least_s is not None and _outdoes(took_s, first.least_s)
        self._nearer = self._nearer + 1 if is_nearer and is_current else 0
        # What the first has not answered follows before the swap.
        self.diverted |= self._nearer >= _CONVINCING_PINGS
        self._second_passed = self._second_passed + 1 if is_current and took_s < prompt_s else 0
        if self._second_passed >= _CONVINCING_PINGS:
            self._trial_until_s = None
        is_on_trial = self._trial_until_s is not None
        if self._nearer or first.least_s is None or (is_on_trial and self._second_passed):
            second.due_s = now_s + 2 * _COMPARING_S
        elif is_on_trial:
            second.due_s = now_s + _LIMP_S / 4
        elif second.least_s is not None and _outdoes(second.least_s, first.least_s):
            second.due_s = now_s + self._silence_s / _PINGS_PER_SILENCE
        is_silent = first.unanswered and second.sent_s >= self._late_at_s()
        if (is_current and first.ails) or (is_silent and (is_current or goes_on)):
            self._beaten(now_s)
        elif is_silent and ails and not self.diverted:
            second.due_s = now_s + min(max((now_s - self._late_at_s()) / 2, _COMPARING_S / 4), _LIMP_S / 4)
        elif self._is_behind() and not self.diverted:
            first.due_s = now_s
        elif (self._was_late and took_s < prompt_s) or first.ails:
            # In a partition both ail, until the side with the quorum has made a block.
            first.due_s = min(first.due_s, now_s + _COMPARING_S / 4)

    def next(self) -> tuple[float, Step]:
        """The next step and when it is due, unless an answer comes first."""
        first, second = self._first, self._second
        steps: list[tuple[float, Step]] = [(first.due_s, "ping first")]
        if first.unanswered:
            steps = [(self._quiet_since_s() + self._silence_s, "first is silent")]
        if self.diverted and self._beaten_since_s is not None:
            steps.append((max(self._worse_from_s(), self._beaten_since_s + _LIMP_S), "swap"))
        if self._trial_until_s is not None and not self._second_passed and not self.diverted:
            steps.append((self._trial_until_s, "second is unwell"))
        if second and second.unanswered:
            steps.append((second.sent_s + self._silence_s, "second is silent"))
        elif second and self._nearer >= _CONVINCING_PINGS:
            steps.append((0, "swap"))
        elif second and first.unanswered and second.sent_s < self._late_at_s():
            steps.append((min(second.due_s, self._late_at_s()), "ping second"))
        elif second:
            steps.append((second.due_s, "ping second"))
        return min(steps)

    def take(self, now_s: float, step: Step) -> None:
        """The caller is taking `step`. After one that names a failure, it calls `closed`."""
        if step == "ping first":
            calm = self._beaten_since_s is None
            mean_s = self._silence_s / _PINGS_PER_SILENCE if calm else _COMPARING_S
            # Drawn, so that the pings keep time with no limp.
            self._first.send(now_s, mean_s * random.uniform(0.5, 1.5))
        elif step == "ping second" and self._second:
            self._second.send(now_s, _SPARE_PING_S)
        elif step == "swap" and self._second:
            former, was_beaten = self._first, self._beaten_since_s is not None
            self.closed(now_s, first=True)
            self._second, self._nearer = former, 0
            self._trial_until_s = now_s + _TRIAL_S if was_beaten else None

    def excuse(self, now_s: float, gap_s: float) -> None:
        """The event loop was blocked for `gap_s`, so that much of any silence was its own. A ping may not
        even have left, so its wait begins again, once."""
        for pings in (self._first, self._second):
            if pings and pings.unanswered:
                pings.sent_s = min(now_s, pings.sent_s + gap_s) if pings.was_paused else now_s
                pings.was_paused = True
        if self._beaten_since_s is not None:
            self._beaten_since_s += gap_s
        if self._trial_until_s is not None:
            self._trial_until_s += gap_s

    def _ping_again_s(self, sent_s: float, asked_s: float) -> float:
        asked_after_s, gap_s = asked_s - sent_s, self.patience_s * 0.75
        gap_s = min(gap_s, _COMPARING_S) if asked_after_s < _LAST_MOVE_S else max(gap_s, asked_after_s)
        return max(asked_s + gap_s, self._rest_until_s)

    def _is_behind(self) -> bool:
        return self._second is not None and self._first.height + _BEHIND_BLOCKS <= self._second.height

    def _worse_from_s(self) -> float:
        second_s = _IDLE_FACTOR * self._second.excess_s if self._second else 0
        may_be_chance = self._first.unanswered and not _outdoes(second_s, self._first.excess_s)
        return self._quiet_since_s() + _LIMP_S / 2 if may_be_chance else 0

    def _beaten(self, now_s: float) -> None:
        self.diverted, self._passed = True, 0
        self._beaten_since_s = self._beaten_since_s or now_s
        if self._first.ails:
            self._first.due_s = now_s + min(max(now_s - self._beaten_since_s, _COMPARING_S), _LIMP_S / 4)
        else:
            self._first.due_s = min(self._first.due_s, now_s + _COMPARING_S)

    def _quiet_since_s(self) -> float:
        return max(self._first.sent_s, self._heard_s)

    def _late_at_s(self) -> float:
        return self._quiet_since_s() + self._first.late_after_s()
