"""Looks into a data folder, by docs/disk.md, to see that a scenario has reached what it is for."""

import itertools
import struct

HEADER = struct.Struct("<IQ")
DRAFT_END = 4


def records(segment):
    """Checksums are not tested, so this stops only where the lengths stop making sense."""
    at = 0
    while at + HEADER.size < len(segment):
        length, _ = HEADER.unpack_from(segment, at)
        if not 0 < length <= len(segment) - (at := at + HEADER.size):
            return
        yield segment[at:(at := at + length)]


def varints(record):
    number = shift = 0
    for byte in record:
        number, shift = number | (byte & 127) << shift, shift + 7
        if byte < 128:
            yield number
            number = shift = 0


def parts_of_snapshots(folder):
    """For each log, how many parts its latest snapshot has, if that was written in parts."""
    parts = {}
    for path in sorted(folder.glob("*.segment")):
        try:
            ends = [record for record in records(path.read_bytes()) if record[0] == DRAFT_END]
        except FileNotFoundError:  # The broker has just let it go.
            continue
        # The record's five fields, its body's length, where the first part is, and the count.
        for fields in (list(itertools.islice(varints(end), 10)) for end in ends):
            if len(fields) == 9:
                parts[fields[1]] = fields[8]
    return parts
