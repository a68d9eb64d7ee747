"""How the drivers are given events and print them, in a form that owes nothing to any client.

A line has the payload, and then each attribute's name and value. Each word is a letter and some bytes in hexadecimal. The letter
is s for a string, and i, d or b for an integer, a double or a boolean, which have eight bytes, the lowest first.
"""

import struct

FORMATS = {"i": "<q", "d": "<d", "b": "<?7x"}
LETTERS = {int: "i", float: "d", bool: "b"}


def word_of(value):
    letter = LETTERS.get(type(value), "s")
    return letter + (value if letter == "s" else struct.pack(FORMATS[letter], value)).hex()


def value_of(word):
    raw = bytes.fromhex(word[1:])
    return raw if word[0] == "s" else struct.unpack(FORMATS[word[0]], raw)[0]


def line_of(attributes, payload):
    return " ".join(map(word_of, [payload, *(part for attribute in attributes for part in attribute)]))


def event_of(line):
    """A list of names and values, and the payload. Names and strings are bytes."""
    payload, *parts = map(value_of, line.split())
    return list(zip(parts[::2], parts[1::2])), payload


def text_of(value):
    """As a program would write it in a header or a cell."""
    return value if isinstance(value, bytes) else repr(value).lower().encode()
