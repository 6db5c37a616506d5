"""The types of the API, and their JSON."""

import dataclasses
import datetime
import decimal
import functools
import json
from collections.abc import Mapping
from typing import Any, ClassVar, Literal, Self

Event = dict[str, Any]
Time = str | datetime.date  # A datetime is a date too.
Consistency = Literal["bounded", "strong", "stale"]


@dataclasses.dataclass(frozen=True)
class Rejection:
    index: int  # Among the events of the call, from 0.
    field: str | None
    message: str


@dataclasses.dataclass
class WriteResult:
    inserted: int = 0
    duplicates: int = 0
    # How many of duplicates an unconfirmed attempt of the same call may have inserted.
    uncertain_duplicates: int = 0
    rejected: list[Rejection] = dataclasses.field(default_factory=list)
    token: str | None = None
    erased: int = 0  # How many of duplicates an erasure covers.


class WaybillError(Exception):
    """A refusal, or the last failure before the timeout. Repeating a write is always safe."""

    def __init__(
        self,
        message: str,
        *,
        status: int | None = None,
        is_retryable: bool = False,
        body: Mapping[str, Any] | None = None,
    ) -> None:
        super().__init__(message)
        self.status = status  # None if no response arrived.
        self.is_retryable = is_retryable
        self.body = body or {}
        self.code: str | None = self.body.get("error", {}).get("code")


class ExactFloat(float):
    """A number that a float would change. Its str and encode_json have all of its digits."""

    # The json module rounds a subclass, so encode_json must search for one, which takes time.
    has_instances: ClassVar[bool] = False
    text: str

    def __new__(cls, text: str) -> Self:
        number = super().__new__(cls, text)
        number.text = text
        cls.has_instances = True
        return number

    def __reduce__(self) -> tuple[type[Self], tuple[str]]:
        return type(self), (self.text,)

    def __repr__(self) -> str:
        return self.text


def _contains_exact_float(value: object) -> bool:
    if type(value) is str:
        return False
    if isinstance(value, Mapping):
        return any(map(_contains_exact_float, value.values()))
    if isinstance(value, list | tuple):
        return any(map(_contains_exact_float, value))
    return isinstance(value, ExactFloat)


def format_time(time: Time | None) -> str | None:
    return time.isoformat() if isinstance(time, datetime.date) else time


def _is_missing(value: object) -> bool:
    """Return whether value is NaN, or pandas' NaT or NA."""
    if isinstance(value, float | decimal.Decimal | datetime.date):
        return value != value
    return type(value).__name__ == "NAType"


def _convert_value(value: object) -> object:
    if isinstance(value, datetime.date) and not _is_missing(value):
        return value.isoformat()
    if isinstance(value, Mapping):
        return dict(value)
    raise TypeError(f"a value of type {type(value).__name__} has no JSON form")


_ENCODER = json.JSONEncoder(
    ensure_ascii=False, allow_nan=False, separators=(",", ":"), default=_convert_value
)


def _encode_key(key: object) -> str:
    """Spell key as the json module does. One of another type, such as a date, becomes its str."""
    name = key if isinstance(key, str | int | float | None) else str(key)
    return _ENCODER.encode({name: 0})[len("{") : -len(":0}")]


def encode_json(value: object, *, allows_missing: bool = False) -> str:
    """Unlike json.dumps, write a time in RFC 3339 and a Decimal with all of its digits.

    With allows_missing, NaN, NaT and NA become null. Raises TypeError or ValueError.
    """
    if not (ExactFloat.has_instances and _contains_exact_float(value)):
        try:
            return _ENCODER.encode(value)
        except (TypeError, ValueError):
            pass
    encode_item = functools.partial(encode_json, allows_missing=allows_missing)
    if allows_missing and _is_missing(value):
        return "null"
    if isinstance(value, ExactFloat) or (isinstance(value, decimal.Decimal) and value.is_finite()):
        return str(value)
    if isinstance(value, Mapping):
        members = (f"{_encode_key(key)}:{encode_item(item)}" for key, item in value.items())
        return "{" + ",".join(members) + "}"
    if isinstance(value, list | tuple):
        return "[" + ",".join(map(encode_item, value)) + "]"
    return _ENCODER.encode(value)  # It raises the error again.


def _parse_fraction(text: str) -> float:
    number = float(text)
    is_exact = repr(number) == text or decimal.Decimal(repr(number)) == decimal.Decimal(text)
    return number if is_exact else ExactFloat(text)


def _parse_integer(text: str) -> int | float | decimal.Decimal:
    if text == "-0":
        return -0.0
    try:
        return int(text)
    except ValueError:  # Python limits the digits of such a conversion.
        return decimal.Decimal(text)


_DECODER = json.JSONDecoder(parse_float=_parse_fraction, parse_int=_parse_integer)


def decode_json(text: bytes) -> Any:
    """Unlike with json.loads, encode_json restores the value of each number."""
    return _DECODER.decode(text.decode())
