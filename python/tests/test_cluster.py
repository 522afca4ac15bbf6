"""Tests of a real cluster with TLS and cluster.conf, which PythonIT starts. The last test kills nodes."""

import json
import os
import signal
import ssl
import subprocess
import sys
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

import tuvalu

pytestmark = pytest.mark.skipif("TUVALU_TEST_DIRECTORY" not in os.environ, reason="PythonIT starts the cluster")

DIRECTORY = Path(os.environ.get("TUVALU_TEST_DIRECTORY", ""), "cluster")
CA_CERTIFICATE = DIRECTORY.parent / "node.pem"
MAX_WAIT_MS = 60_000
LARGE_ID = 2**63 - 1

EVENTS: list[dict[str, Any]] = [
    {"user": LARGE_ID, "clip": 2, "history": [7, 8], "city": "Zürich", "labels": {"watch": 12.5, "like": 0}},
    {"user": 0, "clip": 3, "duration": -26.9, "labels": {"like": 1}, "late": True, "weights": {"like": 10}},
    {"user": 1, "clip": 4, "history": [], "action": "skip", "weight": 2.5, "skip": False, "timestamp_ms": 5},
]
COLUMNS: dict[str, Any] = {
    "user": np.array([LARGE_ID, 0, 1], np.uint64),
    "clip": [2, 3, 4],
    "history": [[7, 8], None, []],
    "city": ["Zürich", None, None],
    "duration": [None, -26.9, None],
    "watch": [12.5, None, None],
    "like": [False, True, None],
    "late": [None, True, False],
    "weight_like": [None, 10, 1],
    "action": [None, None, "skip"],
    "weight": [1, None, 2.5],
    "skip": [None, None, False],
}


@pytest.fixture(scope="module")
def client() -> Iterator[tuvalu.Client]:
    with tuvalu.Client.connect_local(DIRECTORY, ca_certificate=CA_CERTIFICATE, read_timeout=60) as connected:
        yield connected


def find_node(name: str) -> Any:
    return next(node for node in json.loads((DIRECTORY / "cluster.json").read_text())["nodes"] if node["name"] == name)


def post_json(node_name: str, call: str, body: object) -> Any:
    headers = {"Authorization": f"Bearer {(DIRECTORY / 'api-token').read_text().strip()}"}
    request = urllib.request.Request(f"{find_node(node_name)['url']}/v1/{call}", json.dumps(body).encode(), headers)
    handler = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=CA_CERTIFICATE))
    with urllib.request.build_opener(urllib.request.ProxyHandler({}), handler).open(request) as response:
        return json.load(response)


def count_events(client: tuvalu.Client, users: Any, token: str) -> list[int]:
    rows = client.get_rows("user", users, include_event_counts=True, min_token=token, max_wait_ms=MAX_WAIT_MS)
    assert rows.token_reflected
    return list(map(int, rows.event_counts))


@pytest.mark.parametrize(
    "create_table",
    [
        lambda: EVENTS,
        lambda: COLUMNS,
        lambda: pd.DataFrame(EVENTS),
        lambda: pd.json_normalize(EVENTS),
        lambda: pd.DataFrame(COLUMNS).astype({"city": "category", "action": "category"}),
        lambda: pd.DataFrame(COLUMNS).convert_dtypes(),
        lambda: pl.DataFrame(COLUMNS, strict=False),
        lambda: pa.table(COLUMNS),
        lambda: pa.Table.from_pylist([dict.fromkeys(set().union(*EVENTS)) | row for row in EVENTS]),
    ],
)
def test_a_table_is_the_same_batch_as_its_json(
    client: tuvalu.Client, create_table: Callable[[], tuvalu.Table], request: pytest.FixtureRequest
) -> None:
    client.send_events(create_table(), batch_id=request.node.name)

    assert post_json("ingest-0", "events", {"batch_id": request.node.name, "events": EVENTS})["duplicate"]


def test_a_ranking_equals_that_of_json(client: tuvalu.Client) -> None:
    request = {"user": 20, "history": [1, 2]}
    candidates: list[dict[str, Any]] = [{"clip": 21, "city": "Apia"}, {"clip": 22, "duration": 9.5}, {"clip": 23}]
    client.send_events([request | candidates[1] | {"watch": 200, "like": 1}] * 20)
    options: dict[str, Any] = {
        "objective_weights": {"watch": 1, "like": 30},
        "top_k": 2,
        "explain": True,
        "include_predictions": True,
        "min_token": client.create_barrier(),
        "max_wait_ms": MAX_WAIT_MS,
    }

    ranking = client.score_candidates(request, pd.DataFrame(candidates), **options)

    expected = post_json("replica-0", "score", request | options | {"candidates": candidates})
    assert ranking.token_reflected
    assert ranking.indexes.tolist() == expected["indexes"]
    assert ranking.indexes[0] == 1
    assert ranking.scores == pytest.approx(expected["scores"])
    assert ranking.predictions == pytest.approx(expected["predictions"])
    assert ranking.objective_scores["like"] == pytest.approx(expected["objective_scores"]["like"])
    assert ranking.objective_predictions["watch"] == pytest.approx(expected["objective_predictions"]["watch"])
    for explanation, expected_explanation in zip(ranking.explanations, expected["explanations"], strict=True):
        assert explanation.logit == pytest.approx(expected_explanation["logit"])
        assert explanation.objectives["like"].terms == pytest.approx(
            expected_explanation["objectives"]["like"]["terms"]
        )


def test_a_large_array_is_trained_once_although_it_is_sent_twice(client: tuvalu.Client) -> None:
    events = np.zeros(60_000, [("user", np.uint64), ("clip", np.int32), ("like", np.bool_)])
    events["user"] = 30 + np.arange(len(events)) % 2

    token = client.send_events(events, batch_id="large")
    assert count_events(client, [30, 31], token) == [30_000, 30_000]

    client.send_events(events, batch_id="large")
    assert count_events(client, [30, 31], client.create_barrier()) == [30_000, 30_000]


def test_a_deleted_row_is_absent(client: tuvalu.Client) -> None:
    client.send_events({"user": 40, "clip": 40, "city": ["Nuku", "Suva"], "like": 1})

    token = client.delete_rows("city", ["Nuku"])

    rows = client.get_rows("city", np.array(["Nuku", "Suva"]), min_token=token, max_wait_ms=MAX_WAIT_MS)
    assert rows.present.tolist() == [False, True]
    assert (rows.embeddings.shape, rows.biases.shape) == ((2, 16), (2, 2))


def test_the_clusters_errors_have_their_codes(client: tuvalu.Client) -> None:
    url = find_node("replica-0")["url"]
    with pytest.raises(tuvalu.TuvaluError, match=r"^UNAUTHENTICATED"):
        tuvalu.Client(url, "wrong", ca_certificate=CA_CERTIFICATE, read_timeout=60)
    with pytest.raises(tuvalu.TuvaluError, match=r"^UNAVAILABLE"):
        tuvalu.Client(url, "wrong", read_timeout=1)
    with pytest.raises(tuvalu.TuvaluError, match=r"^TOO_LARGE: candidates"):
        client.score_candidates({"user": 1}, {"clip": np.arange(10_001)})
    with pytest.raises(tuvalu.WriteError, match=r'^INVALID_ARGUMENT.*"clip" is missing.*uncertain_count=0'):
        client.send_events({"user": 1, "like": 1})


def test_a_forked_child_calls_the_cluster_or_gets_an_error(client: tuvalu.Client, tmp_path: Path) -> None:
    command = [sys.executable, str(Path(__file__).with_name("fork_children.py")), str(DIRECTORY), str(CA_CERTIFICATE)]

    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, timeout=300, cwd=tmp_path).stdout

    assert output.splitlines() == ["2 scores"] * 3 + ["INTERNAL"]
    assert count_events(client, [50], client.create_barrier()) == [3]


def test_threads_train_each_event_once_across_a_pause_and_kills(client: tuvalu.Client) -> None:
    faults = {5: ("ingest-0", signal.SIGSTOP), 10: ("replica-0", signal.SIGKILL), 15: ("ingest-0", signal.SIGKILL)}
    users = range(60, 64)

    def send_and_score(user: int) -> str:
        token = ""
        for clip in range(20):
            if user == users[0] and clip in faults:
                os.kill(find_node(faults[clip][0])["pid"], faults[clip][1])
            token = tuvalu.merge_tokens(token, client.send_events({"user": user, "clip": clip, "like": 1}, timeout=120))
            assert len(client.score_candidates({"user": user}, {"clip": [clip]}).scores) == 1
        return token

    with ThreadPoolExecutor(len(users)) as executor:
        token = tuvalu.merge_tokens(*executor.map(send_and_score, users))

    assert count_events(client, users, token) == [20] * len(users)
