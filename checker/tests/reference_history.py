"""A correct history from a sequential model of a cluster, which tests then alter."""

from collections import Counter
from typing import Any, Literal

from checker import workload
from checker.checks.index import Row
from checker.history import DENSE_SHARD, SECOND_US, Deletion, Footer, Header, Read, Record, RowsRead, ScoreRead, Send

BATCH_COUNT = 10
TTL_S = 5
MAX_LAG_S = 2
FINAL_VERSION = BATCH_COUNT + TTL_S + 1
UNACKNOWLEDGED_BATCH = 4
SHARD_COUNT = 2
NODES = ("replica-0", "replica-1", "trainer-0")


class ReferenceHistory:
    """Batch b is sent at b seconds, acknowledged 10 ms later, and applied by version b + 1 of every shard.

    Every node is read at each version, half a second after the batch that the version applies.
    """

    def __init__(self) -> None:
        self.footer = Footer(final_nodes=list(NODES), failures=[])
        self.records: list[Record] = [
            Header(start_unix_s=1000, id_base=0, max_lag_s=MAX_LAG_S, ttl_s=TTL_S),
            self.footer,
        ]
        self._event_counts: list[Counter[Row]] = [Counter()]
        last_batches: dict[Row, int] = {}
        for batch in range(FINAL_VERSION):
            counts = self._event_counts[-1].copy()
            if batch < BATCH_COUNT:
                self.add_send(batch, time_s=batch, status=503 if batch == UNACKNOWLEDGED_BATCH else 200)
                for event in workload.create_events(batch):
                    for row in (Row(feature, getattr(event, feature)) for feature in workload.FEATURES):
                        counts[row] += 1
                        last_batches[row] = batch
            for row, last_batch in last_batches.items():
                if row.feature == workload.EXPIRING_FEATURE and batch - last_batch > TTL_S:
                    del counts[row]
            self._event_counts.append(counts)
        for version in range(1, FINAL_VERSION + 1):
            for node in NODES:
                self._read_everything(node, version, list(last_batches))

    def add_send(self, batch: int, time_s: float, status: int) -> Send:
        send = Send(node="ingest-0", batch=batch, status=status, **_get_interval(time_s))
        self.records.append(send)
        return send

    def add_rows_read(self, node: str, feature: str, indexes: list[int], version: int, time_s: float) -> RowsRead:
        counts = [self._event_counts[version][Row(feature, number)] for number in indexes]
        read = RowsRead(
            feature=feature,
            indexes=indexes,
            shards=[number % SHARD_COUNT for number in indexes],
            present=[count > 0 for count in counts],
            values=[f"value-{count}" for count in counts],
            event_counts=counts if node.startswith("trainer") else [],
            **_get_read_fields(node, version, time_s),
        )
        self.records.append(read)
        return read

    def add_score_read(
        self, node: str, version: int, time_s: float, context: Literal["hot", "constant"] = "hot"
    ) -> ScoreRead:
        read = ScoreRead(
            feature="clip",
            indexes=workload.get_clip_indexes([0]),
            context=context,
            scores_hash=f"scores-{version}",
            age_ms=100,
            **_get_read_fields(node, version, time_s),
        )
        read.versions[DENSE_SHARD] = version
        self.records.append(read)
        return read

    def add_deletion(self) -> list[RowsRead]:
        """Deletes a user after all other reads, removes it from the final read, and returns two later reads."""
        user = workload.get_deletable_user(0)
        for read in (self.get_final_read(node, "user") for node in NODES):
            position = read.indexes.index(user)
            for column in (read.indexes, read.shards, read.present, read.values, read.event_counts):
                del column[position : position + 1]
        self.records.append(Deletion(node="ingest-0", indexes=[user], status=200, **_get_interval(FINAL_VERSION)))
        reads = [self.add_rows_read("replica-3", "user", [user], 0, FINAL_VERSION + delay_s) for delay_s in (1, 2)]
        for read in reads:
            read.purpose, read.versions = "deletion", dict.fromkeys(read.versions, FINAL_VERSION + 1)
        return reads

    def get_final_read(self, node: str, feature: str) -> RowsRead:
        reads = (record for record in self.records if isinstance(record, RowsRead) and record.purpose == "final")
        return next(read for read in reads if (read.node, read.feature) == (node, feature))

    def _read_everything(self, node: str, version: int, rows: list[Row]) -> None:
        time_s = version - 0.5
        reads: list[Read] = [
            self.add_rows_read(node, feature, [row.number for row in rows if row.feature == feature], version, time_s)
            for feature in workload.FEATURES
        ]
        if node.startswith("replica"):
            reads.append(self.add_score_read(node, version, time_s))
        for read in reads:
            if version == FINAL_VERSION:
                read.purpose = "final"
            if node == "replica-0":
                read.token_batches = [0]
            else:
                read.barrier_us = read.invoked_us - 1


def _get_interval(time_s: float) -> dict[str, Any]:
    return {"invoked_us": round(time_s * SECOND_US), "completed_us": round((time_s + 0.01) * SECOND_US)}


def _get_read_fields(node: str, version: int, time_s: float) -> dict[str, Any]:
    return {
        "node": node,
        "role": node.partition("-")[0],
        "status": 200,
        "token_reflected": True,
        "versions": {str(shard): version for shard in range(SHARD_COUNT)},
        **_get_interval(time_s),
    }
