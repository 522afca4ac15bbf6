"""The errors of the API."""

import enum


class ErrorCode(enum.StrEnum):
    INVALID_ARGUMENT = "INVALID_ARGUMENT"
    UNAUTHENTICATED = "UNAUTHENTICATED"
    PERMISSION_DENIED = "PERMISSION_DENIED"
    TOO_LARGE = "TOO_LARGE"
    OVERLOADED = "OVERLOADED"
    STALE = "STALE"
    UNAVAILABLE = "UNAVAILABLE"
    DATA_LOSS = "DATA_LOSS"
    INTERNAL = "INTERNAL"


class TuvaluError(Exception):
    """A failed call, or input that the client refused before any call."""

    def __init__(self, code: ErrorCode, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class UnknownNameError(TuvaluError):
    """Input names a feature, objective or action that the client's copy of the schema lacks."""


def create_invalid_argument(field_name: str, problem: str) -> TuvaluError:
    return TuvaluError(ErrorCode.INVALID_ARGUMENT, f"{field_name}: {problem}")


def create_unknown_name(field_name: str, name: object, known_names: list[str]) -> UnknownNameError:
    return UnknownNameError(ErrorCode.INVALID_ARGUMENT, f"{field_name}: {name!r} is not one of {known_names}")
