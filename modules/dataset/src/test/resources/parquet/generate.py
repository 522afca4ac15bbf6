"""Writes the fixtures of ParquetRecordReaderTest beside this file. Requires pyarrow."""

from datetime import UTC, datetime
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

# Newest first. The test's expected events are the sorted ones.
TIMES = [datetime(2024, 1, 31, 12, 0, second, 250_000, UTC) for second in (1, 0)]
COLUMNS = {
    "title": pa.array(["ignored", None]),
    "action": pa.array(["like", "skip"]),
    "Clip": pa.array([8, -1], pa.int64()),
    "user": pa.array([7, 4_000_000_000], pa.int64()),
    "timestamp_ms": pa.array([int(time.timestamp() * 1000) for time in TIMES]),
}


def write_fixture(name, columns, **options):
    path = Path(__file__).with_name(f"{name}.parquet")
    pq.write_table(pa.table(COLUMNS | columns), path, store_schema=False, write_statistics=False, **options)


write_fixture("snappy-row-groups", {}, compression="snappy", row_group_size=1, write_page_checksum=True)
write_fixture(
    "zstd-unsigned",
    {
        "user": COLUMNS["user"].cast(pa.uint32()),
        "Clip": pa.array([8, 2**64 - 1], pa.uint64()),
        "timestamp_ms": pa.array(TIMES, pa.timestamp("ns", "UTC")),
        "title": pa.array([["ignored"], []]),
    },
    compression="zstd",
    data_page_version="2.0",
)
write_fixture(
    "gzip-floating-point",
    {
        "user": COLUMNS["user"].cast(pa.float64()),
        "Clip": COLUMNS["Clip"].cast(pa.float32()),
        "action": pa.array([True, False]),
        "timestamp_ms": pa.array(TIMES, pa.timestamp("us")),
    },
    compression="gzip",
)
write_fixture(
    "int96-decimal",
    {
        "user": COLUMNS["user"].cast(pa.string()),
        "Clip": pa.array([Decimal(8), Decimal(2**64 - 1)], pa.decimal128(22, 2)),
        "action": COLUMNS["action"].cast(pa.binary()),
        "timestamp_ms": pa.array(TIMES, pa.timestamp("ns")),
    },
    compression="none",
    use_deprecated_int96_timestamps=True,
)
write_fixture("no-rows", {name: values[:0] for name, values in COLUMNS.items()})
write_fixture("null-id", {"user": pa.array([7, None])})
write_fixture("list-id", {"user": pa.array([[7], [8]])})
write_fixture("rounded-float", {"user": pa.array([2.0**24 - 1, 2.0**24], pa.float32())})
write_fixture("rounded-double", {"user": pa.array([2.0**53 - 1, 2.0**60], pa.float64())})
write_fixture("dotted-name", {"viewer.id": COLUMNS["user"]})
write_fixture("dotted-name-brotli", {"viewer.id": COLUMNS["user"]}, compression={"title": "brotli"})
write_fixture("brotli", {}, compression="brotli")
write_fixture("unused-brotli", {"unused": pa.array([{"user": 1}, None])}, compression={"title": "brotli"})
pq.write_table(
    pa.table({"user": ["ann"], "tags": [["surf", None, "jazz"]], "labels": [{"finish": 1, "unknown": 0}]}),
    Path(__file__).with_name("nested.parquet"),
)
for name, values in {"unused-struct": [{"user": 1}, None], "unused-structs": [[{"Clip": 1}], []]}.items():
    table = pa.table({"unused": values} | COLUMNS)
    pq.write_table(table, Path(__file__).with_name(f"{name}.parquet"), store_schema=False)

LABELED_EVENT = {"user": ["ann"], "tags": [["surf", "jazz"]], "action": ["view"]}
for name, labels in {
    "labels-upper-case": {"LABELS": [{"FINISH": 1}]},
    "labels-map": {"labels": pa.array([[("finish", 1.0), ("like", None)]], pa.map_(pa.string(), pa.float64()))},
}.items():
    pq.write_table(pa.table(LABELED_EVENT | labels), Path(__file__).with_name(f"{name}.parquet"), store_schema=False)

pq.write_table(
    pa.Table.from_pylist(
        [{"user": 1, "clip": 2, "labels": {"watch": 12.5, "like": True}, "weights": {"like": 10}, "late": True}]
    ),
    Path(__file__).with_name("amounts.parquet"),
    store_schema=False,
)

TABLE = pa.table({"user": ["ann"], "tags": [["surf", "jazz"]], "finish": [1]})
for name, row_counts in {"empty-row-groups": [0, 1, 0, 1, 0], "only-empty-row-group": [0]}.items():
    with pq.ParquetWriter(Path(__file__).with_name(f"{name}.parquet"), TABLE.schema, store_schema=False) as writer:
        for row_count in row_counts:
            writer.write_table(TABLE.slice(0, row_count))
