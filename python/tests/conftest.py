from collections.abc import Iterator

import pytest
from fake_cluster import FakeCluster

import tuvalu


@pytest.fixture
def fake() -> Iterator[FakeCluster]:
    cluster = FakeCluster()
    yield cluster
    cluster.stop()


@pytest.fixture
def client(fake: FakeCluster, monkeypatch: pytest.MonkeyPatch) -> Iterator[tuvalu.Client]:
    """Hedges no write, so that the attempts do not depend on the machine's load."""
    monkeypatch.setattr("tuvalu._writes._MIN_HEDGE_DELAY_SECONDS", 60)
    with tuvalu.Client(fake.topology.nodes[0].url, "secret", read_timeout=60) as connected:
        yield connected
