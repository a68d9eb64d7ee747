"""The few kinds of selector that the audit sends, and what they mean, worked out without Weir."""

import functools
import re

HUES = ["red", "rose", "green", "grey", "blue", "black"]
EVERYTHING = "serial >= 0"
MALFORMED = "level BETWEEN AND"

CLAUSES = [
    (r"(\w+) IN \((.*)\)", lambda members: re.findall(r"'(\w+)'", members).__contains__),
    (r"(\w+) = '(\w+)'", lambda text: lambda value: value == text),
    (r"(\w+) LIKE '(\w+)%'", lambda start: lambda value: value.startswith(start)),
    (r"(\w+) >= (\d+)", lambda least: lambda value: value >= int(least)),
    (r"(\w+) < (\d+)", lambda bound: lambda value: value < int(bound)),
]


def draw(rng):
    def term():
        low = rng.randrange(90)
        band = f"level >= {low} AND level < {low + rng.randrange(5, 40)}"
        first, second = rng.sample(HUES, 2)
        return rng.choice([f"hue = '{first}' AND {band}", f"hue IN ('{first}', '{second}') AND {band}",
                           f"hue LIKE '{first[0]}%' AND {band}", band])

    return " OR ".join(term() for _ in range(rng.choice([1, 1, 2])))


def _clause(text):
    for pattern, make in CLAUSES:
        if match := re.fullmatch(pattern, text):
            return match[1], make(match[2])
    raise ValueError(f"not a clause: {text}")


@functools.cache
def _terms(selector):
    return [[_clause(clause) for clause in term.split(" AND ")] for term in selector.split(" OR ")]


def accepts(selector, attributes):
    return any(all(name in attributes and test(attributes[name]) for name, test in term) for term in _terms(selector))
