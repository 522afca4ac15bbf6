"""Merges tokens. The class dev.tuvalu.api.Token specifies their format."""

import base64
import struct

from tuvalu._errors import create_invalid_argument

_FORMAT_VERSION = b"\x01"
_ENTRY = struct.Struct(">Hq")
_CLUSTER_TAG_KEY = 256
_CHECKSUM_BYTES = 4
_CRC32C_POLYNOMIAL = 0x82F63B78


def merge_tokens(*tokens: str) -> str:
    """Returns a token that covers the events of all `tokens`. One of another cluster replaces those before it."""
    merged: dict[int, int] = {}
    for token in filter(None, tokens):
        entries = _parse_token(token)
        if len({merged.get(_CLUSTER_TAG_KEY), entries.get(_CLUSTER_TAG_KEY)} - {None}) > 1:
            merged.clear()
        for key, offset in entries.items():
            merged[key] = max(offset, merged.get(key, 0))
    if not any(tokens):
        return ""
    content = _FORMAT_VERSION + b"".join(_ENTRY.pack(*entry) for entry in sorted(merged.items()))
    return base64.urlsafe_b64encode(content + _compute_checksum(content)).rstrip(b"=").decode()


def _parse_token(token: str) -> dict[int, int]:
    try:
        decoded = base64.urlsafe_b64decode(token + "==")
        content, checksum = decoded[:-_CHECKSUM_BYTES], decoded[-_CHECKSUM_BYTES:]
        if content.startswith(_FORMAT_VERSION) and checksum == _compute_checksum(content):
            return dict(_ENTRY.iter_unpack(content[1:]))
    except (ValueError, struct.error):
        pass
    raise create_invalid_argument("token", f"{token!r} is not a token returned by an ingest node")


def _compute_table_entry(remainder: int) -> int:
    for _ in range(8):
        remainder = (remainder >> 1) ^ (_CRC32C_POLYNOMIAL if remainder & 1 else 0)
    return remainder


_CRC32C_TABLE = [_compute_table_entry(byte) for byte in range(256)]


def _compute_checksum(content: bytes) -> bytes:
    remainder = 0xFFFFFFFF
    for byte in content:
        remainder = _CRC32C_TABLE[(remainder ^ byte) & 0xFF] ^ (remainder >> 8)
    return (remainder ^ 0xFFFFFFFF).to_bytes(_CHECKSUM_BYTES)
