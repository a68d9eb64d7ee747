"""Looks into a data folder, by docs/internals/disk.md, to see that a scenario has reached what it is for."""

import struct

HEADER = struct.Struct("<IQ")
KIND, LOG, BODY = 1, 2, 6  # Fields of a Record in src/protocol/schema/journal.proto.
DRAFT_END = 4


def records(segment):
    """Checksums are not tested, so this stops only where the lengths stop making sense."""
    at = 0
    while at + HEADER.size < len(segment):
        length, _ = HEADER.unpack_from(segment, at)
        if not 0 < length <= len(segment) - (at := at + HEADER.size):
            return
        yield segment[at:(at := at + length)]


def varints(data):
    number = shift = 0
    for byte in data:
        number, shift = number | (byte & 127) << shift, shift + 7
        if byte < 128:
            yield number
            number = shift = 0


def parts_of_snapshots(folder):
    """For each log, how many parts its latest snapshot has, if that was written in parts."""
    parts = {}
    for path in sorted(folder.glob("*.segment")):
        try:
            ends = [record for record in records(path.read_bytes()) if record[:2] == bytes([KIND << 3, DRAFT_END])]
        except FileNotFoundError:  # The broker has just let it go.
            continue
        for end in ends:
            # Such a record is all varints: a key and a value for each field, except that the body's key and length are
            # followed by where the first part is, and the count.
            numbers = list(varints(end))
            fields = dict(zip(numbers[:-3:2], numbers[1:-3:2]))
            if BODY << 3 | 2 in fields:
                parts[fields.get(LOG << 3, 0)] = numbers[-1]
    return parts
