"""The conversion of the caller's containers to requests."""

import math
import re
from decimal import Decimal
from typing import Any

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from fake_cluster import TOKEN, FakeCluster

import tuvalu
from tuvalu.v1.tuvalu_pb2 import DeleteRowsRequest, SendEventsRequest

MAX_ID = 2**64 - 1
IDS = [MAX_ID, None, 2**53 + 1]


@pytest.mark.parametrize(
    "column",
    [
        IDS,
        tuple(IDS),
        [np.uint64(MAX_ID), math.nan, np.int64(2**53 + 1)],
        [Decimal(MAX_ID), pd.NA, str(2**53 + 1)],
        np.array(IDS, object),
        np.ma.array([MAX_ID, 0, 2**53 + 1], np.uint64, mask=[False, True, False]),
        pd.array(IDS, "UInt64"),
        pd.Series(IDS, [7, 7, 0], "UInt64"),
        pd.Series(IDS, dtype="uint64[pyarrow]"),
        pd.Series(IDS, dtype="UInt64").astype("category"),
        pd.Series(pd.Categorical.from_codes([0, -1, 1], pd.Index([MAX_ID, 2**53 + 1], dtype="uint64"))),
        pd.Series([str(MAX_ID), None, str(2**53 + 1)]),
        pl.Series(IDS, dtype=pl.UInt64),
        pl.Series(IDS, dtype=pl.Int128),
        pl.Series(IDS, dtype=pl.UInt128),
        pa.array(IDS, pa.uint64()),
        pa.chunked_array([IDS[:1], IDS[1:]], pa.uint64()),
    ],
)
def test_large_ids_beside_a_missing_value_are_exact(fake: FakeCluster, client: tuvalu.Client, column: Any) -> None:
    client.send_events({"user": 1, "clip": column, "action": "view"})

    sent = fake.list_batches()[0].columns[1]
    assert (sent.ids[:], sent.id_counts[:]) == ([MAX_ID, 2**53 + 1], [1, 0, 1])


@pytest.mark.parametrize(
    "column",
    [
        [[MAX_ID, 1], [], None, [2**53 + 1]],
        [np.array([MAX_ID, 1], np.uint64), np.array([]), math.nan, np.array([2**53 + 1], np.int64)],
        np.ma.masked_equal(np.array([[MAX_ID, 1], [0, 0], [0, 0], [2**53 + 1, 0]], np.uint64), 0),
        pd.Series([f"{MAX_ID} 1", "", None, f"{2**53 + 1}"]).str.split(),
        pd.Series([[MAX_ID, 1], [], None, [2**53 + 1]], dtype=pd.ArrowDtype(pa.list_(pa.uint64()))),
        pl.Series([[MAX_ID, 1], [], None, [2**53 + 1]], dtype=pl.List(pl.UInt64)),
        pl.Series([[MAX_ID, 1], [], None, [2**53 + 1]], dtype=pl.List(pl.Int128)),
        [pl.Series([MAX_ID, 1], dtype=pl.Int128), [], None, [2**53 + 1]],
        pa.array([[MAX_ID, 1], [], None, [2**53 + 1]], pa.list_(pa.uint64())),
    ],
)
def test_lists_keep_their_ids_and_lengths(fake: FakeCluster, client: tuvalu.Client, column: Any) -> None:
    client.send_events({"user": 1, "tags": column, "action": "view"})

    sent = fake.list_batches()[0].columns[1]
    assert (sent.ids[:], sent.id_counts[:]) == ([MAX_ID, 1, 2**53 + 1], [2, 0, 0, 1])


def test_floats_are_ids_while_they_are_exact(fake: FakeCluster, client: tuvalu.Client) -> None:
    client.send_events(pd.DataFrame({"user": 1, "clip": [2**53 - 1, None], "city": [None, 7], "action": "view"}))

    _, clips, cities = fake.list_batches()[0].columns
    assert (clips.ids[:], cities.string_ids[:]) == ([2**53 - 1], ["7"])


def test_nan_in_a_pandas_column_is_a_missing_number(fake: FakeCluster, client: tuvalu.Client) -> None:
    client.send_events(pd.DataFrame({"user": 1, "duration": [None, 2.5], "watch": [3.5, None], "like": [None, 1]}))

    batch = fake.list_batches()[0]
    assert (batch.columns[1].numbers[:], batch.columns[1].id_counts[:]) == ([2.5], [0, 1])
    assert [labels.values for labels in batch.labels] == [b"\3\2", b"\2\1"]


@pytest.mark.parametrize(
    ("columns", "expected_message"),
    [
        ({"clip": pd.Series([None, 2**53 + 1])}, "events[1].clip: is 9007199254740992.0; expected an integer type"),
        ({"clip": [1, float(2**53)]}, "events[1].clip: is 9007199254740992.0; expected an integer type"),
        ({"clip": np.array([1, 2**24 + 1], np.float32)}, "events[1].clip: is 16777216.0; expected an integer type"),
        ({"city": np.array([1, 2.0**60])}, "events[1].city: is 1.152921504606847e+18; expected an integer type"),
        ({"clip": np.array([1, -1])}, "events[1].clip: is -1; expected an integer from 0"),
        ({"clip": [None, -1]}, "events[1].clip: is -1"),
        ({"clip": [1, 2**64]}, "events[1].clip: is 18446744073709551616"),
        ({"clip": pl.Series([1, 2**64], dtype=pl.Int128)}, "events[1].clip: is 18446744073709551616"),
        ({"clip": np.array([1, 1.5])}, "events[1].clip: is 1.5"),
        ({"clip": np.array([1, math.inf])}, "events[1].clip: is inf"),
        ({"clip": [1, True]}, "events[1].clip: is True"),
        ({"clip": ["1", ""]}, "events[1].clip: is ''"),
        ({"clip": ["1", "1_0"]}, "events[1].clip: is '1_0'"),
        ({"clip": np.array([[1], [2]])}, "events[0].clip: is array([1])"),
        ({"clip": np.array([1, 2], "datetime64[ns]")}, "events[0].clip: is np.datetime64"),
        ({"clip": {1, 2}}, "events.clip: is a set"),
        ({"user": [1, None]}, "events[1].user: is missing"),
        ({"city": ["a", ""]}, "events[1].city: is ''; expected a string of 1 to 256 bytes"),
        ({"city": ["a", "é" * 129]}, "expected a string of 1 to 256 bytes"),
        ({"city": ["a", "\ud800"]}, "events[1].city: is '\\ud800'"),
        ({"tags": [4, 9]}, "events[0].tags: is 4; expected a list"),
        ({"tags": [[], "4 9"]}, "events[1].tags: is '4 9'; expected a list"),
        ({"tags": [None, [1, None]]}, "events[1].tags[]: is None"),
        ({"tags": pa.array([[1], [MAX_ID, None]], pa.list_(pa.uint64()))}, "events[1].tags[]: is "),
        ({"tags": np.zeros((2, 101), int)}, "expected a list of at most 100 IDs"),
        ({"duration": [1, math.nan]}, "events[1].duration: is nan; expected a finite number"),
        ({"duration": pd.Series([None, -math.inf])}, "events[1].duration: is -inf"),
        ({"duration": [1, 10**400]}, "events[1].duration: is 1000"),
        ({"duration": [1, "2"]}, "events[1].duration: is '2'; expected a number"),
        ({"like": np.array([0, math.nan])}, "events[1].like: is nan"),
        ({"like": [0, 2]}, "events[1].like: is 2; expected a boolean, a number from 0 to 1"),
        ({"like": [0, None]}, "events[1]: has neither an action nor any labels"),
        ({"watch": [0, -1]}, "events[1].watch: is -1; expected a finite amount"),
        ({"watch": [0, 1e300]}, "events[1].watch: is 1e+300"),
        ({"action": [None, "view"]}, "events[1]: has both action and labels"),
        ({"action": [None, 3]}, "events[1].action: is 3"),
        ({"like": [1, None], "action": [None, "view"], "late": True}, "events[1]: is late and has no label"),
        ({"skip": [0, 2]}, "events[1].skip: is 2"),
        ({"weight": [1, 0]}, "events[1].weight: is 0"),
        ({"weight": [1, 2000], "weight_like": 2000}, "events[1]: has a weight times weight_like"),
        ({"labels": {"like": 1}}, "labels.like has two columns"),
        ({"labels": {"liked": 1}}, "events: 'labels.liked' is not one of"),
        ({"clips": 1}, "events: 'clips' is not one of"),
        ({"clip": [1, 2, 3]}, "expected one length"),
    ],
)
def test_an_invalid_value_is_named_before_any_call(
    fake: FakeCluster, client: tuvalu.Client, columns: dict[str, Any], expected_message: str
) -> None:
    with pytest.raises(tuvalu.TuvaluError, match=re.escape(expected_message)) as raised:
        client.send_events({"user": [1, 2], "like": 0} | columns)

    assert raised.value.code == tuvalu.ErrorCode.INVALID_ARGUMENT
    assert not fake.calls


def test_an_unknown_action_in_the_last_batch_stops_the_first(fake: FakeCluster, client: tuvalu.Client) -> None:
    with pytest.raises(tuvalu.TuvaluError, match=re.escape("events[20000].action: 'skipp' is not one of")):
        client.send_events({"user": 1, "action": ["skip"] * 20_000 + ["skipp"]})

    assert not fake.calls


@pytest.mark.parametrize("events", [[], {}, {"user": [], "action": "view"}, pd.DataFrame(columns=["user", "like"])])
def test_no_events_make_no_call(fake: FakeCluster, client: tuvalu.Client, events: tuvalu.Table) -> None:
    assert client.send_events(events) == ""
    assert client.send_events(events, previous_token=TOKEN) == TOKEN
    assert not fake.calls


def test_events_without_any_field_are_not_an_empty_table(client: tuvalu.Client) -> None:
    with pytest.raises(tuvalu.TuvaluError, match=re.escape("events[0]: has no values")):
        client.send_events([{}])


def test_batches_are_cut_by_their_actual_ids(fake: FakeCluster, client: tuvalu.Client) -> None:
    tags = [[row] for row in range(10_000)] + [[row] * 99 for row in range(1500)]

    client.send_events({"user": range(len(tags)), "tags": tags, "action": "view"}, batch_id="day")

    batches = fake.list_batches()
    assert [batch.batch_id for batch in batches] == ["day", "day/8192", "day/10963"]
    assert [user for batch in batches for user in batch.columns[0].ids] == list(range(len(tags)))
    assert [tag for batch in batches for tag in batch.columns[1].ids] == [tag for row in tags for tag in row]


def test_writes_have_the_same_batches_after_a_schema_change(fake: FakeCluster, client: tuvalu.Client) -> None:
    def send_writes(feature_name: str, max_row_ids: int) -> list[str]:
        fake.topology.max_request_ids, fake.topology.max_row_ids = 39_125, max_row_ids
        fake.topology.features.add(name=feature_name, optional=True, string_ids=True)
        # The unknown name makes the client read the topology again.
        client.delete_rows(feature_name, ["a"])
        fake.calls.clear()
        client.send_events({"user": range(10_000), "action": "view"}, batch_id="events")
        client.delete_rows("user", range(10_000), batch_id="deletion")
        return [
            (SendEventsRequest if call.method == "SendEvents" else DeleteRowsRequest).FromString(call.request).batch_id
            for call in fake.calls
            if call.method != "GetTopology"
        ]

    assert send_writes("music", max_row_ids=9039) == send_writes("language", max_row_ids=6393)


def test_a_feature_that_was_just_added_is_accepted(fake: FakeCluster, client: tuvalu.Client) -> None:
    fake.topology.features.add(name="music", optional=True)
    client.send_events(iter([{"user": 1, "music": 5, "action": "view"}]))

    assert fake.list_batches()[0].columns[1].ids == [5]
