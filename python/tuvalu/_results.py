"""The results of reads."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from tuvalu.v1 import tuvalu_pb2


@dataclass(frozen=True)
class Explanation:
    """Why one candidate has its scores."""

    logit: float
    """Of the first objective, like `terms`."""
    terms: dict[str, float]
    """The global bias, each feature, each pair such as "user*clip", and the dense network. They sum to `logit`."""
    demoted: bool
    """Whether the reaction to skips lowers the candidate's scores."""
    objectives: dict[str, "Explanation"]


@dataclass(frozen=True, eq=False)
class Ranking:
    """Each array has one element per candidate in request order, or with `top_k` those of the best, best first."""

    scores: NDArray[np.float32]
    indexes: NDArray[np.intp]
    """The position in the request of each element's candidate."""
    objective_scores: dict[str, NDArray[np.float32]]
    predictions: NDArray[np.float32]
    """Empty without `include_predictions`, like `objective_predictions`."""
    objective_predictions: dict[str, NDArray[np.float32]]
    explanations: list[Explanation]
    """Empty without `explain`."""
    versions: dict[int, int]
    dense_version: int
    age_ms: int
    stale: bool
    token_reflected: bool
    replica: str


@dataclass(frozen=True, eq=False)
class Rows:
    """Each array has one element or row per ID, in request order."""

    present: NDArray[np.bool_]
    embeddings: NDArray[np.float32]
    biases: NDArray[np.float32]
    """One column per objective."""
    shards: NDArray[np.intp]
    event_counts: NDArray[np.uint64]
    """Empty without `include_event_counts`."""
    versions: dict[int, int]
    stale: bool
    token_reflected: bool


def decode_ranking(response: tuvalu_pb2.ScoreResponse) -> Ranking:
    return Ranking(
        scores=_decode_floats(response.scores),
        indexes=np.array(response.indexes[:], np.intp) if response.indexes else np.arange(len(response.scores)),
        objective_scores=_decode_objectives(response.objective_scores),
        predictions=_decode_floats(response.predictions),
        objective_predictions=_decode_objectives(response.objective_predictions),
        explanations=[_decode_explanation(response, explanation) for explanation in response.explanations],
        versions=_decode_versions(response.versions),
        dense_version=response.dense_version,
        age_ms=response.age_ms,
        stale=response.stale,
        token_reflected=response.token_reflected,
        replica=response.replica,
    )


def decode_rows(response: tuvalu_pb2.RowsResponse) -> Rows:
    return Rows(
        present=np.array(response.present[:], np.bool_),
        embeddings=_decode_floats(response.embeddings).reshape(len(response.present), -1),
        biases=_decode_floats(response.biases).reshape(len(response.present), -1),
        shards=np.array(response.shards[:], np.intp),
        event_counts=np.array(response.event_counts[:], np.uint64),
        versions=_decode_versions(response.versions),
        stale=response.stale,
        token_reflected=response.token_reflected,
    )


def _decode_floats(field: Sequence[float]) -> NDArray[np.float32]:
    # A slice converts the field in one call, where iteration takes one per element.
    return np.array(field[:], np.float32)


def _decode_objectives(field: Iterable[tuvalu_pb2.ObjectiveScores]) -> dict[str, NDArray[np.float32]]:
    return {element.objective: _decode_floats(element.scores) for element in field}


def _decode_versions(vector: tuvalu_pb2.VersionVector) -> dict[int, int]:
    return dict(zip(vector.shards[:], vector.versions[:], strict=True))


def _decode_explanation(response: tuvalu_pb2.ScoreResponse, message: tuvalu_pb2.Explanation) -> Explanation:
    names = response.term_names[:]
    terms = _decode_floats(message.terms).reshape(-1, len(names)).tolist()
    parts = [
        Explanation(logit, dict(zip(names, values, strict=True)), message.demoted, {})
        for logit, values in zip(message.logits, terms, strict=True)
    ]
    objectives = {scores.objective: part for scores, part in zip(response.objective_scores, parts, strict=False)}
    return Explanation(parts[0].logit, parts[0].terms, message.demoted, objectives)
