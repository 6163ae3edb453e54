"""Two values of one length and one CRC32C, and a stray write of one over the other."""

import struct

import poolkv
from harness import KIB, PATIENCE, Cluster, address_of, back_door, payload


def with_its_crc32c(data: bytes) -> bytes:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return data + struct.pack("<I", crc ^ 0xFFFFFFFF)


RIGHT, WRONG = (with_its_crc32c(payload(seed, 4 * KIB)) * 256 for seed in ("right", "wrong"))


def misplace(cluster: Cluster, wrong: bytes = WRONG) -> None:
    view = cluster.connect(0).get("key", timeout=PATIENCE)
    assert view is not None
    with view, back_door(cluster.owners[0], address_of(view)) as write:
        write(wrong)


def as_copy(store: poolkv.Client) -> bytes | None:
    buffer = bytearray(len(RIGHT))
    (size,) = store.get_many_into(["key"], [buffer], timeout=5)
    return bytes(buffer) if size == len(buffer) else None
