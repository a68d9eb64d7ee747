"""Events and filters whose values lie on or beside each other's bounds, and which of those events each filter accepts.

A set of events is an integer with one bit for each. The meaning is that of docs/selectors.md.
"""
import collections
import functools
import math
import operator
import random
import re
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

Value = Any
COMPARISONS = {"<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge, "=": operator.eq, "<>": operator.ne}
EXTREMES = [0, -0.0, 5e-324, -5e-324, 1e-46, 1e-38, 0.1, 0.3, 0.1 + 0.2, 1, -1, 2**24, 2**24 + 1, 2**24 + .5, 2**31 - 1, 2**31, -2**31, 2**32, 2**53 - 1,
            2**53, 2**53 + 1, 2.0**53, -2**53 - 1, 2**63 - 1, 2**63 - 2, -2**63 + 1, 1e39, -1e39, 1.7976931348623157e308, -1.7976931348623157e308]


class Test(NamedTuple):
    text: str
    true: int
    false: int

    def __and__(self, other: "Test") -> "Test":
        return Test(f"{self.text} AND {other.text}", self.true & other.true, self.false | other.false)

    def __or__(self, other: "Test") -> "Test":
        return Test(f"({self.text} OR {other.text})", self.true | other.true, self.false & other.false)

    def __invert__(self) -> "Test":
        return Test(f"NOT ({self.text})", self.false, self.true)


def members(events: int) -> Iterator[int]:
    while events:
        yield (last := events.bit_length() - 1)
        events ^= 1 << last


def literal(value: Value) -> str:
    return "'" + value.replace("'", "''") + "'" if isinstance(value, str) else repr(value)


def is_number(value: Value) -> bool:
    return type(value) in (int, float)


def compare(a: Value, sign: str, b: Value) -> bool | None:
    return COMPARISONS[sign](a, b) if is_number(a) and is_number(b) or a is not None and type(a) is type(b) else None


def compute(a: Value, sign: str, b: Value) -> Value:
    if not (is_number(a) and is_number(b)) or sign in "/%" and b == 0:
        return None
    if type(a) is type(b) is int:
        quotient = b and abs(a) // abs(b) * (1 if (a < 0) == (b < 0) else -1)
        whole = {"+": a + b, "-": a - b, "*": a * b, "/": quotient, "%": a - quotient * b}[sign]
        return whole if -2**63 <= whole < 2**63 else None
    real = {"+": operator.add, "-": operator.sub, "*": operator.mul, "/": operator.truediv, "%": math.fmod}[sign](float(a), float(b))
    return real if math.isfinite(real) else None


class Boundaries:
    def __init__(self, rng: random.Random, events: int) -> None:
        self.rng = rng
        self.grids = {f"b_n{number}": self.make_grid() for number in range(10)}
        self.grids |= {name: [round(100 + step / 100, 2) for step in range(-12, 12)] for name in ("b_x", "b_y")} | {"b_far": sorted(EXTREMES)}
        pieces = ["a", "ab", "aba", "é", "€", "%", "_", "'", "/api/", "time", "out", "abcdefg", "x" * 17]
        self.words = ["".join(rng.choices(pieces, k=rng.randrange(7))) for _ in range(200)]
        self.events = [self.make_event() for _ in range(events)]
        self.comparison, self.groups = functools.cache(self.make_comparison), functools.cache(self.make_groups)
        self.pattern = functools.cache(self.make_pattern)

    def make_grid(self) -> list[Value]:
        middle, places = self.rng.choice([0, 0, 1, -50, 100, 9999, 167772, 2**24, 2**31, 10**12]), self.rng.choice([0, 0, 1, 2, 2, 3, 4, 6, 7])
        return [round(middle + step / 10**places, places) if places else middle + step for step in range(-40, 40)]

    def near(self, value: Value) -> Value:
        if not is_number(value) or abs(value) > 2**60 or self.rng.random() < .8:
            return value
        return self.rng.choice([math.nextafter(value, math.inf), math.nextafter(value, -math.inf), float(value), int(value),
                                value * (1 + 3e-8), value * (1 - 3e-8)])

    def make_event(self) -> dict[str, Value]:
        rng = self.rng
        event = {name: self.near(rng.choice(grid)) for name, grid in self.grids.items()}
        event |= {"b_key": rng.choice(self.words[:40]), "b_text": rng.choice(self.words), "b_flag": rng.random() < .5}
        for name in list(event):
            if (draw := rng.random()) < .03:
                del event[name]
            elif draw < .08:
                event[name] = rng.choice([*EXTREMES, -100, -100.01, "100", "", True])
        return event

    def make_groups(self, *names: str) -> list[tuple[tuple, int]]:
        groups: dict[tuple, int] = collections.defaultdict(int)
        for number, event in enumerate(self.events):
            values = tuple(map(event.get, names))
            groups[values, repr(values)] |= 1 << number
        return [(values, events) for (values, _), events in groups.items()]

    def test(self, text: str, verdict: Callable[..., bool | None], *names: str) -> Test:
        found = {True: 0, False: 0, None: 0}
        for values, events in self.groups(*names):
            found[verdict(*values)] |= events
        return Test(text, found[True], found[False])

    def make_comparison(self, name: str, sign: str, bound: Value, text: str) -> Test:
        return self.test(f"{name} {sign} {text}", lambda value: compare(value, sign, bound), name)

    def bound(self, name: str, sign: str, bound: Value) -> Test:
        return self.comparison(name, sign, bound, literal(bound))

    def make_pattern(self, pattern: str) -> Test:
        expression = re.compile("".join({"%": ".*", "_": "."}.get(part) or re.escape(part[-1]) for part in re.findall("!?.", pattern)))
        return self.test(f"b_text LIKE {literal(pattern)}" + " ESCAPE '!'" * ("!" in pattern),
                         lambda value: bool(expression.fullmatch(value)) if isinstance(value, str) else None, "b_text")

    # ---- Each of these makes a test that the event `aim` just passes or just fails ----

    def beside(self, aim: dict, name: str, steps: int) -> Value:
        grid, value = self.grids[name], aim.get(name)
        place = sum(point < value for point in grid) if is_number(value) else self.rng.randrange(len(grid))
        return self.near(grid[max(0, min(len(grid) - 1, place + steps))])

    def above(self, aim: dict, name: str) -> Test:
        return self.bound(name, self.rng.choice([">", ">="]), self.beside(aim, name, -self.rng.choice([0, 1, 1, 5])))

    def below(self, aim: dict, name: str) -> Test:
        return self.bound(name, self.rng.choice(["<", "<="]), self.beside(aim, name, self.rng.choice([0, 1, 1, 5])))

    def between(self, aim: dict, name: str) -> Test:
        low, high = sorted(self.beside(aim, name, side * self.rng.choice([0, 1, 4])) for side in (-1, 1))
        return (self.bound(name, ">=", low) & self.bound(name, "<=", high))._replace(text=f"{name} BETWEEN {low!r} AND {high!r}")

    def outside(self, aim: dict, name: str) -> Test:
        return ~self.between(self.rng.choice(self.events), name)

    def among(self, name: str, values: list[Value]) -> Test:
        either = functools.reduce(operator.or_, (self.bound(name, "=", value) for value in values))
        return either._replace(text=f"{name} IN ({', '.join(map(literal, values))})")

    def listed(self, aim: dict, name: str) -> Test:
        return self.among(name, [self.beside(aim, name, step) for step in range(self.rng.choice([1, 2, 9]))])

    def keyed(self, aim: dict, _: str) -> Test:
        return self.among("b_key", [str(aim.get("b_key")), *self.rng.sample(self.words, self.rng.choice([0, 0, 3]))])

    def unlike(self, aim: dict, name: str) -> Test:
        return self.rng.choice([self.bound(name, "<>", self.beside(aim, name, 1)), ~self.keyed(self.rng.choice(self.events), name),
                                self.bound("b_text", self.rng.choice(list(COMPARISONS)), str(aim.get("b_text")))])

    def flagged(self, aim: dict, name: str) -> Test:
        return self.bound("b_flag", "=", aim.get("b_flag") is True) | self.test(f"{name} IS NULL", lambda value: value is None, name)

    def like(self, aim: dict, _: str) -> Test:
        letters = ["_" if self.rng.random() < .03 else "!" * (letter in "%_") + letter for letter in str(aim.get("b_text"))]
        start, end = sorted(self.rng.randint(0, len(letters)) for _ in range(2))
        head, middle, tail = ("".join(part) for part in (letters[:start], letters[start:end], letters[end:]))
        return self.pattern(self.rng.choice([f"{head}{middle}%", f"%{middle}{tail}", f"%{middle}%", f"{head}%{tail}", f"%{head}%{tail}%"]))

    def arithmetic(self, aim: dict, name: str) -> Test:
        """The attribute's name chooses the expression, and the event gives its constant."""
        c, sign = compute, self.rng.choice(["<", "<=", ">", ">="])
        a, b = (value if is_number(value := aim.get(its)) and 1 < abs(value) < 1000 else 100 for its in ("b_x", "b_y"))
        forms: list[tuple[str, Value, Callable]] = [
            ("b_x - b_y {} {}", a - b, lambda x, y, k: (c(x, "-", y), k)),
            ("b_x {} b_y * {}", a / b, lambda x, y, k: (x, c(y, "*", k))),
            ("b_x {} b_y + {}", a - b, lambda x, y, k: (x, c(y, "+", k))),
            ("b_x / b_y {} {}", a / b, lambda x, y, k: (c(x, "/", y), k)),
            ("b_x * 1.8 + 32 {} {}", a * 1.8 + 32, lambda x, y, k: (c(c(x, "*", 1.8), "+", 32), k)),
            ("b_x * 50 * b_y {} {}", a * 50 * b, lambda x, y, k: (c(c(x, "*", 50), "*", y), k)),
            ("100 * (b_x - b_y) / b_y {} {}", 100 * (a - b) / b, lambda x, y, k: (c(c(100, "*", c(x, "-", y)), "/", y), k)),
            ("b_x % 7 {} {}", a % 7, lambda x, y, k: (c(x, "%", 7), k)),
            ("b_x / 3 {} {}", a / 3, lambda x, y, k: (c(x, "/", 3), k)),
            ("b_x {} b_y + {} * b_y", a / b - 1, lambda x, y, k: (x, c(y, "+", c(k, "*", y)))),
            ("0.3 * b_x + 0.7 * b_y {} {}", .3 * a + .7 * b, lambda x, y, k: (c(c(.3, "*", x), "+", c(.7, "*", y)), k)),
            ("(b_x - {1}) * (b_x - {1}) + (b_y - 100) * (b_y - 100) {0} 0.0025", a,
             lambda x, y, k: (c(c(c(x, "-", k), "*", c(x, "-", k)), "+", c(c(y, "-", 100), "*", c(y, "-", 100))), .0025)),
            ("b_x * {1} {0} b_y", b / a, lambda x, y, k: (c(x, "*", k), y))]
        text, tie, sides = forms[list(self.grids).index(name)]
        constant = self.near(self.rng.choice([tie, round(tie, 4), round(tie, 2)]))

        def verdict(x: Value, y: Value) -> bool | None:
            left, right = sides(x, y, constant)
            return compare(left, sign, right)
        return self.test(text.format(sign, repr(constant)), verdict, "b_x", "b_y")

    def make_family(self, size: int) -> list[Test]:
        """Filters of one form, such as the index plans for."""
        rng = self.rng
        kinds = [self.above, self.below, self.between] * 3 + [self.outside, self.listed, self.keyed, self.unlike, self.flagged, self.like]
        form = [rng.choice([self.between, self.between, self.listed, self.keyed, self.like]), *rng.choices(kinds, k=rng.choice([1, 2, 3, 5, 9]))]
        names, has_alternative = rng.choices(list(self.grids), k=len(form)), len(form) > 2 and rng.random() < .3
        sums = [self.arithmetic(rng.choice(self.events), names[0]) for _ in range(min(size, 60) * (rng.random() < .4))]
        family = []
        for aim in rng.choices(self.events, k=size):
            tests = [kind(aim, name) for kind, name in zip(form, names)]
            if has_alternative:
                tests.append(tests.pop() | tests.pop())
            if sums:
                tests.append(rng.choice(sums) if rng.random() < .9 else ~rng.choice(sums))
            family.append(functools.reduce(operator.and_, tests))
        return family
