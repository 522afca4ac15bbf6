"""The search of the files of dormant rows for deleted users."""

import re

from checker.checks.index import HistoryIndex
from checker.file_damage import read_row_files
from checker.history import CheckerError
from checker.local.cluster import LocalCluster, read_cluster_access
from checker.recording.connection import ConnectionPool
from checker.recording.final_read import retry_until_success

# A row of the default schema has its ID, 17 weights, and its feature's index plus 1.
_USER_ROW = re.compile(rb"(?=(.{8}).{34}\x01)", re.DOTALL)


def check_deleted_users_erased(cluster: LocalCluster, names: list[str], index: HistoryIndex, timeout_s: float) -> None:
    """Omits the files of shards that have left a node, which it keeps for 20 minutes."""
    connections = ConnectionPool(read_cluster_access(cluster.directory))
    recorded_users = {row.number for row in index.row_events if row.feature == "user"}
    deleted_users = {number for call in index.deletions if call.has_succeeded() for number in call.indexes}

    def find_users(name: str) -> set[int]:
        status = retry_until_success(
            lambda: connections.call_node(cluster.get_url(name), "/v1/status", None), timeout_s, f"status of {name}"
        )
        prefixes = tuple(f"{copy['shard']}-" for copy in status["shards"] if copy["row_count"])
        files = read_row_files(cluster.get_data_directory(name))
        contents = (content for file_name, content in files.items() if file_name.startswith(prefixes))
        encoded_ids = {encoded_id for content in contents for encoded_id in _USER_ROW.findall(content)}
        return {int.from_bytes(encoded_id, "little") - index.header.id_base for encoded_id in encoded_ids}

    if not any(find_users(name) & recorded_users for name in names):
        raise CheckerError("the search for deleted users finds no recorded user in any file")
    for name in names:

        def is_erased(name: str = name) -> bool:
            return not find_users(name) & deleted_users

        retry_until_success(is_erased, timeout_s, f"the erasure of the deleted users from the files of {name}")
