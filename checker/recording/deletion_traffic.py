"""The client that deletes users, and reads them with the deletion's token."""

import random
import threading

from checker import workload
from checker.history import RowsRead
from checker.recording.client import RecordingClient
from checker.recording.ingest_traffic import IngestTraffic
from checker.recording.membership import Membership

_INTERVAL_S = 1.0
_RETRY_DELAY_S = 0.1
_MAX_WAIT_MS = 1000


def delete_users(
    client: RecordingClient, membership: Membership, ingest: IngestTraffic, stopped: threading.Event
) -> None:
    """Each call names the user that was trained last, which may be in memory and in a file, and a random older one.

    Every batch of a deleted user is acknowledged, so only a duplicate that is trained again could create its row anew.
    """
    deleted_users: set[int] = set()
    while not stopped.wait(_INTERVAL_S):
        users = [
            user
            for user in workload.get_deletable_users(ingest.newest_batch)
            if user not in deleted_users and ingest.acknowledged_batches.issuperset(workload.get_user_batches(user))
        ]
        if not users:
            continue
        indexes = sorted({users[-1], random.choice(users)})
        deleted_users.update(indexes)
        while not (token := client.delete_users(random.choice(membership.get_known_nodes("ingest")), indexes)):
            if stopped.wait(_RETRY_DELAY_S):
                return
        node = random.choice(membership.get_known_nodes("trainer", "replica"))
        read = RowsRead(node=node.name, role=node.role, feature="user", indexes=indexes, max_wait_ms=_MAX_WAIT_MS)
        read.purpose = "deletion"
        client.read_rows(node, read, token)
