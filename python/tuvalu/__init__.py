"""The Python client of Tuvalu. Start with `Client`."""

from tuvalu._client import Client
from tuvalu._errors import ErrorCode, TuvaluError
from tuvalu._results import Explanation, Ranking, Rows
from tuvalu._tables import Table
from tuvalu._tokens import merge_tokens
from tuvalu._writes import Write, WriteError

__all__ = [
    "Client",
    "ErrorCode",
    "Explanation",
    "Ranking",
    "Rows",
    "Table",
    "TuvaluError",
    "Write",
    "WriteError",
    "merge_tokens",
]
