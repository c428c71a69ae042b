"""All that the SDK raises, apart from `TypeError` and `ValueError` for wrong arguments."""

from uuid import UUID

from .outcomes import Problem


class TidewaterError(Exception):
    pass


class Unreachable(TidewaterError):
    """No gateway served within the client's patience."""


class LoginFailed(TidewaterError):
    pass


class QueryFailed(TidewaterError):
    """A query or subscription failed in a way that asking again does not cure."""

    def __init__(self, problem: Problem) -> None:
        super().__init__(problem.message)
        self.problem = problem


class Failure(TidewaterError):
    """The fate of a key that has no outcome."""

    meaning = ""

    def __init__(self, key: UUID) -> None:
        super().__init__(key)
        self.key = key

    def __str__(self) -> str:
        return f"key {self.key}: {self.meaning}"


class Refused(Failure):
    """No copy entered a batch, so the key never runs. `problem` is the last refusal."""

    def __init__(self, key: UUID, problem: Problem) -> None:
        super().__init__(key)
        self.problem = problem
        self.meaning = f"refused: {problem.message}"


class Expired(Failure):
    meaning = "it never ran and never will"


class KeyReused(Failure):
    meaning = "it was already used for another message, which stands"


class FateUnknown(Failure):
    """`Sender.fate` can be asked later."""

    meaning = "it may have run, and no gateway could say"
