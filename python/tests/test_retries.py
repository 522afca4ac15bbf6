"""Retries, hedges, deadlines and routing."""

import pickle
import time
from collections import Counter

import pytest
from fake_cluster import PAUSE, TOKEN, FakeCluster

import tuvalu
from tuvalu import ErrorCode

EVENT = {"user": 1, "action": "view"}


def score_clip(client: tuvalu.Client) -> str:
    """Returns the name of the replica that responded."""
    return client.score_candidates({"user": 1}, {"clip": [1]}).replica


def fail_write(fake: FakeCluster, client: tuvalu.Client, *codes: str | None, event_count: int = 1) -> tuvalu.WriteError:
    fake.script_errors(*codes)
    with pytest.raises(tuvalu.WriteError) as raised:
        client.send_events({"user": range(event_count), "action": "view"})
    return raised.value


def test_a_retry_is_the_same_batch_on_another_node(fake: FakeCluster, client: tuvalu.Client) -> None:
    fake.script_errors("UNAVAILABLE", "OVERLOADED")

    assert client.send_events(EVENT) == TOKEN

    first, _, last = fake.list_batches()
    last.deadline_unix_ms = first.deadline_unix_ms
    assert first == last
    assert fake.calls[0].node != fake.calls[1].node


def test_equal_calls_without_a_batch_id_are_different_batches(fake: FakeCluster, client: tuvalu.Client) -> None:
    client.send_events(EVENT)
    client.send_events(EVENT)

    assert len({batch.batch_id for batch in fake.list_batches()}) == 2


def test_the_deadline_is_half_a_horizon_ahead_of_the_nodes_clock(fake: FakeCluster, client: tuvalu.Client) -> None:
    fake.clock_offset_seconds = 86_400
    with tuvalu.Client(fake.topology.nodes[0].url, "secret") as skewed_client:
        skewed_client.send_events(EVENT)

    assert fake.list_batches()[0].deadline_unix_ms / 1000 == pytest.approx(time.time() + 86_400 + 1800, abs=60)


def test_a_paused_node_is_bypassed(fake: FakeCluster) -> None:
    fake.select_error = lambda call: PAUSE if call.node.endswith("a") else None
    with tuvalu.Client(fake.topology.nodes[0].url, "secret", zone="a", read_timeout=60) as client:
        assert client.send_events(EVENT) == TOKEN
        assert score_clip(client) == "replica-b"

    assert {call.node for call in fake.calls} == {"ingest-a", "ingest-b", "replica-a", "replica-b"}


def test_calls_stay_in_the_zone_until_its_replica_drains(fake: FakeCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("tuvalu._calls.HedgeDelay._MIN_SECONDS", 60)
    monkeypatch.setattr("tuvalu._calls.HedgeDelay._MAX_SECONDS", 60)
    monkeypatch.setattr("tuvalu._cluster._MAX_LOCAL_LATENCY_SECONDS", 60)
    with tuvalu.Client(fake.topology.nodes[0].url, "secret", zone="b", read_timeout=60) as client:
        assert {score_clip(client) for _ in range(20)} == {"replica-b"}

        fake.topology.nodes[3].draining = True
        client.fetch_topology()
        assert score_clip(client) == "replica-a"


def test_calls_discover_a_new_replica(fake: FakeCluster, client: tuvalu.Client) -> None:
    fake.select_error = lambda call: None if call.node == "replica-c" else "STALE"
    fake.topology.nodes.add(name="malformed", role="replica", url="http://[", ready=True)
    fake.add_node("replica", "c")

    assert score_clip(client) == "replica-c"


def test_a_resumed_write_sends_only_its_remainder(fake: FakeCluster, client: tuvalu.Client) -> None:
    error = fail_write(fake, client, None, "UNAVAILABLE", "UNAUTHENTICATED", event_count=20_000)
    assert (error.code, error.write.saved_count, error.write.uncertain_count) == (ErrorCode.UNAUTHENTICATED, 8192, 8192)

    write = pickle.loads(pickle.dumps(error)).write
    assert client.resume_write(write) == TOKEN
    assert client.resume_write(write) == TOKEN

    assert list(Counter(batch.batch_id for batch in fake.list_batches()).values()) == [1, 3, 1]
    assert (write.saved_count, write.uncertain_count) == (20_000, 0)


def test_a_batch_that_may_be_saved_is_not_sent_after_the_shortest_horizon(
    fake: FakeCluster, client: tuvalu.Client
) -> None:
    uncertain, refused = fail_write(fake, client, "INTERNAL"), fail_write(fake, client, "PERMISSION_DENIED")
    for fake.topology.retry_horizon_ms in (1, 3_600_000):
        client.fetch_topology()
        time.sleep(0.002)

    with pytest.raises(tuvalu.WriteError, match=r"older than ingest.retry_horizon.*uncertain_count=1"):
        client.resume_write(uncertain.write)
    assert len(fake.calls) == 2
    assert client.resume_write(refused.write) == TOKEN


def test_a_timeout_after_an_unanswered_attempt_is_not_a_refusal(fake: FakeCluster) -> None:
    fake.select_error = lambda call: PAUSE if call.node == "ingest-a" else "OVERLOADED"
    with (
        tuvalu.Client(fake.topology.nodes[0].url, "secret", zone="a") as client,
        pytest.raises(tuvalu.WriteError) as raised,
    ):
        client.send_events(EVENT, timeout=1)

    assert (raised.value.code, raised.value.write.uncertain_count) == (ErrorCode.UNAVAILABLE, 1)


def test_an_overloaded_read_fails_once_the_budget_is_spent(fake: FakeCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("tuvalu._calls.RetryBudget._MAX_BURST", 3)
    monkeypatch.setattr("tuvalu._calls.RetryBudget._ATTEMPTS_PER_SECOND", 0)
    fake.select_error = lambda _: "OVERLOADED"
    with (
        tuvalu.Client(fake.topology.nodes[0].url, "secret", read_timeout=60) as client,
        pytest.raises(tuvalu.TuvaluError, match=r"^OVERLOADED: scripted"),
    ):
        score_clip(client)

    assert len(fake.calls) <= 4


def test_a_closed_client_makes_no_call(fake: FakeCluster, client: tuvalu.Client) -> None:
    client.close()

    with pytest.raises(tuvalu.TuvaluError, match="The client is closed"):
        score_clip(client)


@pytest.mark.parametrize("token", ["x", TOKEN[:-1] + "A", "é"])
def test_a_damaged_token_is_refused(token: str) -> None:
    with pytest.raises(tuvalu.TuvaluError, match="is not a token"):
        tuvalu.merge_tokens(TOKEN, token)
