"""Scores two clips for a user, sends three skips of the first, and scores them again with those skips reflected."""

import argparse
import uuid
from dataclasses import dataclass
from pathlib import Path

import grpc

from tuvalu.v1 import tuvalu_pb2, tuvalu_pb2_grpc

TIMEOUT_SECONDS = 30
MAX_WAIT_MILLIS = 20_000
USER_ID = 1001


@dataclass(frozen=True)
class Clip:
    clip_id: int
    author_id: int
    category_id: int


def build_columns(user_ids: list[int], clips: list[Clip]) -> list[tuvalu_pb2.Column]:
    return [
        tuvalu_pb2.Column(feature="user", ids=user_ids),
        tuvalu_pb2.Column(feature="clip", ids=[clip.clip_id for clip in clips]),
        tuvalu_pb2.Column(feature="author", ids=[clip.author_id for clip in clips]),
        tuvalu_pb2.Column(feature="category", ids=[clip.category_id for clip in clips]),
    ]


class Client:
    def __init__(self, ingest_address: str, replica_address: str, api_token: str) -> None:
        self.ingest = tuvalu_pb2_grpc.IngestStub(grpc.insecure_channel(ingest_address))
        self.scoring = tuvalu_pb2_grpc.ScoringStub(grpc.insecure_channel(replica_address))
        self.metadata = [("authorization", f"Bearer {api_token}")]

    def send_skips(self, user_id: int, clips: list[Clip]) -> str:
        """Returns the batch's token. After a failure, the same request can be sent again and is trained once."""
        request = tuvalu_pb2.SendEventsRequest(
            batch_id=str(uuid.uuid4()),
            columns=build_columns([user_id] * len(clips), clips),
            action_names=["skip"],
            actions=bytes([0] * len(clips)),
        )
        response: tuvalu_pb2.TokenResponse = self.ingest.SendEvents(
            request, metadata=self.metadata, timeout=TIMEOUT_SECONDS
        )
        return response.token

    def score_clips(self, user_id: int, clips: list[Clip], min_token: str = "") -> tuvalu_pb2.ScoreResponse:
        request = tuvalu_pb2.ScoreRequest(
            columns=build_columns([user_id], clips), min_token=min_token, max_wait_ms=MAX_WAIT_MILLIS
        )
        response: tuvalu_pb2.ScoreResponse = self.scoring.Score(
            request, metadata=self.metadata, timeout=TIMEOUT_SECONDS
        )
        return response


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ingest", default="127.0.0.1:7417", metavar="HOST:PORT")
    parser.add_argument("--replica", default="127.0.0.1:7481", metavar="HOST:PORT")
    parser.add_argument("--api-token-file", type=Path, required=True)
    arguments = parser.parse_args()
    client = Client(arguments.ingest, arguments.replica, arguments.api_token_file.read_text().strip())
    cooking, football = Clip(2001, 3001, 41), Clip(2002, 3002, 42)

    before = client.score_clips(USER_ID, [cooking, football])
    token = client.send_skips(USER_ID, [cooking] * 3)
    after = client.score_clips(USER_ID, [cooking, football], min_token=token)

    print(f"before: cooking {before.scores[0]:.3f}, football {before.scores[1]:.3f}")
    print(f"after:  cooking {after.scores[0]:.3f}, football {after.scores[1]:.3f}")
    print(f"token reflected: {after.token_reflected}")


if __name__ == "__main__":
    main()
