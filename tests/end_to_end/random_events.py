"""Seeded random events for client_rules.py, in the form of drivers/event_lines.py."""

import math
import random
import struct

from drivers.event_lines import word_of

EDGES = [-2**63, 2**63 - 1, 2**53 + 1, 0, 1, 1.0, -0.0, 5e-324, 1e21, 2.0**63, math.inf, True, False, b"", b"007", b"1e3", b"-0", b"true", b"TRUE",
         b"null", b"\0", b" a ", b"\t", b'"', b"a,b", b"a\r\nb", b"a\r", b"\n\xef\xbb\xbf", b"\\n:", b"\xed\xa0\x80", b"\xc0\x80"]


def can_take(door, value):
    """Java's strings cannot hold other bytes, nor STOMP's headers a NUL, nor a table an infinity."""
    if not isinstance(value, bytes):
        return value != math.inf or door != "csv"
    if door == "java":
        return value.decode(errors="ignore").encode() == value
    if door == "csv":
        return value != b""  # An empty cell is absent.
    return b"\0" not in value or not door.startswith("stomp")


def events_for(door, count):
    """Each has a destination of its own."""
    draw = random.Random(door)

    def real():
        number = struct.unpack("d", draw.randbytes(8))[0]
        return -0.0 if math.isnan(number) else number

    def text():
        return "".join(chr(draw.randrange(*draw.choice([(128,), (0xD800,), (0xE000, 0x110000)]))) for _ in range(draw.randrange(20))).encode()

    def raw():
        return draw.randbytes(draw.randrange(40))

    def edge_text():
        return draw.choice([edge for edge in EDGES if isinstance(edge, bytes)])

    texts = text, raw, edge_text
    kinds = *texts, real, lambda: draw.randrange(-2**63, 2**63), lambda: float(draw.getrandbits(draw.randrange(80))), lambda: draw.choice(EDGES)
    for number in range(count):
        attributes = {b"%d%b" % (index, draw.choice(texts)()): draw.choice(kinds)() for index in range(draw.randrange(8))}
        if number % 10 == 0:
            attributes |= {b"\xe8": 1, "\ufffd".encode(): 2, b"\xe9": b"\xe9"}
        if door == "csv":
            attributes = {{bytes: b"string", int: b"integer", float: b"float", bool: b"boolean"}[type(value)]: value for value in attributes.values()}
        taken = [(name, value) for name, value in attributes.items() if can_take(door, name) and can_take(door, value)]
        yield [(b"destination", f"/topic/{door}.{number}".encode()), *taken], draw.choice(texts)()


def is_same(one, other, through_stomp):
    """A header is only text, so it may stand for the number or the boolean that it spells."""
    if through_stomp and isinstance(one, bytes) != isinstance(other, bytes):
        text, other = (one, other) if isinstance(one, bytes) else (other, one)
        one = {b"true": True, b"false": False}[text] if isinstance(other, bool) else type(other)(text)
    return word_of(one) == word_of(other)
