"""Makes up queries in Prometheus's language, for the campus of promql_samples.py.

Prometheus adds up the series of a range query in a random order, and its logarithms and powers differ from
C's in the last bit. So each part knows whether its values are certain to the last bit, and only those go
where a last bit could change the result by much: into comparisons, roundings, differences and rankings.
"""
import random
from dataclasses import dataclass, replace
from typing import Callable, Sequence

from promql_samples import END_S, LABELS, START_S

WHOLE_NAMES = ["temperature_count", "temperature_band", "co2_sum", "co2_count", "co2_min", "energy",
               "energy_sum"]
OTHER_NAMES = ["temperature", "temperature_sum", "temperature_stddev", "temperature_min", "temperature_max",
               "co2", "co2_stddev", "no_such_metric"]
COMPARISONS = ["==", "!=", "<", "<=", ">", ">="]
DURATIONS = ["1s", "2s", "1500ms", "7s", "30s", "59s999ms", "1m", "90s", "5m", "10m", "17m3s", "1h", "3h"]


@dataclass(frozen=True)
class Part:
    text: str
    is_certain: bool = True  # To the last bit.
    is_whole: bool = False  # Small multiples of a quarter, which add up exactly in any order.
    is_ordered: bool = False  # Its series reach a ranking in one order, which settles ties.
    is_time: bool = False  # So large that a deviation loses its digits.


class QueryMaker:
    def __init__(self, seed: int) -> None:
        self.draw = random.Random(seed)
        self.is_instant = True  # Prometheus keeps the order of series only there.
        self.may_anchor = True

    def one_of(self, *choices: str) -> str:
        return self.draw.choice(choices)

    def maybe(self, share: float, text: str) -> str:
        return text if self.draw.random() < share else ""

    def query(self, is_instant: bool) -> str:
        self.is_instant = is_instant
        kind, depth = self.draw.random(), self.draw.randint(0, 4)
        if kind < 0.04:
            return self.scalar(depth).text
        if kind < 0.08 and is_instant:
            return self.range_vector(depth).text
        return self.vector(depth).text

    def label_list(self, least: int = 0) -> str:
        names = self.draw.sample([*LABELS, *LABELS, "__name__", "from"], self.draw.randint(least, 3))
        return f"({', '.join(names)})"

    def matcher(self) -> str:
        name = self.draw.choice(list(LABELS))
        value, other = self.draw.choices([*LABELS[name], ""], k=2)
        pattern = self.one_of(f"{value}|{other}", f"({value})", ".*", ".+", f"{value[:1]}.*", f"(?i){value}")
        return self.one_of(f'{name}="{value}"', f"{name}!='{value}'", f'{name}=~"{pattern}"',
                           f"{name}!~`{pattern}`")

    def modifiers(self) -> str:
        anchor = self.one_of("start()", "end()", f"{self.draw.uniform(START_S, END_S):.1f}")
        parts = [self.maybe(0.2, f" offset {self.maybe(0.3, '-')}{self.one_of('1ms', *DURATIONS[:-1])}"),
                 self.maybe(0.07 * self.may_anchor, f" @ {anchor}")]
        return "".join(self.draw.sample(parts, 2))

    def bare_selector(self) -> Part:
        name = self.draw.choice(WHOLE_NAMES + OTHER_NAMES)
        matchers = [self.matcher() for _ in range(self.draw.choice([0, 0, 1, 1, 2]))]
        if self.draw.random() < 0.1:
            names = self.one_of("co2.*", "temperature(_sum)?", "energy|co2", ".+_count", "temperature_m..")
            return Part("{%s}" % ",".join([f'__name__=~"{names}"', *matchers]), is_ordered=True)
        braces = "{%s}" % ", ".join(matchers) if matchers else ""
        return Part(name + braces, True, name in WHOLE_NAMES, True)

    def selector(self) -> Part:
        bare = self.bare_selector()
        return replace(bare, text=bare.text + self.modifiers())

    def range_vector(self, depth: int) -> Part:
        length = self.draw.choice(DURATIONS)
        if depth <= 0 or self.draw.random() < 0.6:
            bare = self.bare_selector()
            return replace(bare, text=f"{bare.text}[{length}]{self.modifiers()}")
        was_instant, self.is_instant = self.is_instant, False
        inner = self.certain(depth - 1)
        self.is_instant = was_instant
        step = self.one_of("", "47s", "2m", "10m")
        return replace(inner, text=f"({inner.text})[{length}:{step}]{self.modifiers()}", is_ordered=False)

    def number(self) -> str:
        return self.one_of("0", "1", "2", "3", "-1", "0.5", ".25", "20", "21.5", "1e2", "0x10", "010", "400")

    def scalar(self, depth: int) -> Part:
        kind = self.draw.random()
        if depth <= 0 or kind < 0.6:
            return Part(self.number(), is_whole=True)
        if kind < 0.7:
            return Part(self.one_of("pi()", "Inf", "-inf", "NaN", "(time() % 7)"))
        if kind < 0.85:
            inner = self.certain(depth - 1)
            return replace(inner, text=f"scalar({inner.text})")
        operators = ["+", "-", "*", "/", "%", *(f"{one} bool" for one in COMPARISONS)]
        first, second, third = (self.scalar(depth - 1) for _ in range(3))
        return Part(f"({first.text} {self.one_of(*operators)} {self.maybe(0.3, '-')}{second.text} "
                    f"{self.one_of(*operators)} {third.text})",
                    is_time=first.is_time or second.is_time or third.is_time)

    def vector(self, depth: int) -> Part:
        if depth <= 0:
            return self.selector() if self.draw.random() < 0.5 else self.over_range(0)
        makers: Sequence[Callable[[int], Part]] = [
            self.over_range, self.aggregation, self.ranking, self.with_scalar, self.with_vector, self.of_sets,
            self.of_values, self.of_labels, self.of_time, self.sum_of_sums]
        return self.draw.choices(makers, [5, 5, 2, 3, 5, 2, 3, 2, 1, 3])[0](depth)

    def certain(self, depth: int) -> Part:
        while not (part := self.vector(depth)).is_certain:
            pass
        return part

    def over_range(self, depth: int) -> Part:
        name = self.one_of(*(f"{one}_over_time" for one in (
            "sum sum sum avg min max count last present absent stddev stdvar quantile".split())),
            *"rate increase delta irate idelta changes resets deriv predict_linear holt_winters".split())
        could_anchor, self.may_anchor = self.may_anchor, self.may_anchor and name != "predict_linear"
        inner = self.range_vector(depth)
        self.may_anchor = could_anchor
        arguments = {"quantile_over_time": f"{self.one_of('0', '0.5', '0.9', '1', '-1', '2')}, {inner.text}",
                     "predict_linear": f"{inner.text}, {self.number()}",
                     "holt_winters": f"{inner.text}, 0.3, {self.one_of('0.1', '0.6', '0.6', '1')}"}
        is_sum = name == "sum_over_time"
        # Grove works out the mean of the one sensor of `energy` from sums.
        is_rounded = not inner.is_whole if is_sum else name == "avg_over_time" and "energy" in inner.text
        return Part(f"{name}({arguments.get(name, inner.text)})", not is_rounded,
                    inner.is_whole and is_sum, inner.is_ordered, inner.is_time)

    def grouped(self, name: str, arguments: str) -> str:
        grouping = self.maybe(0.75, f" {self.one_of('by', 'by', 'without', 'BY')} {self.label_list()} ")
        return self.one_of(f"{name}{grouping}({arguments})", f"{name.upper()}({arguments}){grouping}")

    def aggregation(self, depth: int) -> Part:
        name = self.one_of(*"sum sum sum avg min max count group stddev stdvar quantile count_values".split())
        inner = (self.vector if name in ("min", "max", "count", "group") else self.certain)(depth - 1)
        if inner.is_time and name.startswith("std"):
            name = "avg"
        first = {"quantile": self.one_of("0.5, ", "0.25, ", "1, ", "NaN, "),
                 "count_values": self.one_of('"value", ', '"floor", ')}.get(name, "")
        is_whole = name in ("count", "group", "count_values") or (inner.is_whole and name == "sum")
        is_certain = is_whole or (inner.is_certain and name in ("min", "max", "quantile"))
        return Part(self.grouped(name, first + inner.text), is_certain, is_whole,
                    self.is_instant and inner.is_ordered, inner.is_time)

    def sum_of_sums(self, _: int) -> Part:
        """Grove adds these up in its store."""
        name = self.one_of("temperature_count", "temperature_band", "temperature_sum", "co2_sum", "co2_count")
        matcher, length = self.maybe(0.4, self.matcher()), self.draw.choice(DURATIONS)
        is_whole = name in WHOLE_NAMES
        return Part(self.grouped("sum", f"sum_over_time({name}{{{matcher}}}[{length}]{self.modifiers()})"),
                    is_whole, is_whole, self.is_instant)

    def ranking(self, depth: int) -> Part:
        while not (inner := self.certain(self.draw.randint(0, depth))).is_ordered:
            pass
        count = self.one_of("1", "2", "3", "5", "0", "2.9", "100", "time() % 3")
        return replace(inner, text=self.grouped(self.one_of("topk", "bottomk"), f"{count}, {inner.text}"),
                       is_ordered=False)

    def operator(self) -> str:
        if self.draw.random() < 0.4:
            return self.draw.choice(COMPARISONS) + self.maybe(0.4, " bool")
        return self.one_of("+", "-", "*", "/", "/", "%", "atan2")

    def with_scalar(self, depth: int) -> Part:
        inner, scalar, operator = self.certain(depth - 1), self.scalar(depth - 1), self.operator()
        if self.draw.random() < 0.1:
            return Part(f"(-{inner.text} ^ {self.one_of('2', '-1', '0.5', '2 ^ 0')})", False)
        sides = self.draw.sample([inner.text, scalar.text], 2)
        return Part(f"({self.maybe(0.1, '-')}{sides[0]} {operator} {sides[1]})", operator != "atan2", False,
                    self.is_instant and inner.is_ordered, inner.is_time or scalar.is_time)

    def matching(self) -> str:
        return self.maybe(0.7, f"{self.one_of('on', 'ignoring')} {self.label_list()}")

    def with_vector(self, depth: int) -> Part:
        left, right, operator = self.certain(depth - 1), self.certain(depth - 1), self.operator()
        matching = self.matching()
        if self.draw.random() < 0.4:
            tags = self.one_of("building", "building, floor", "floor", "")
            more = self.one_of("", "", ", tenant")
            right = replace(right, text=f"max by ({tags}{more if tags else ''}) ({right.text})")
            side = self.one_of("left", "right")
            matching = f"on ({tags}) group_{side} ({self.one_of('', 'tenant', 'other')})"
            left, right = (left, right) if side == "left" else (right, left)
        elif matching:
            matching += self.maybe(0.3, f" {self.one_of('group_left', 'group_right')} {self.label_list()}")
        return Part(f"({left.text} {operator} {matching} {right.text})", operator != "atan2",
                    is_time=left.is_time or right.is_time)

    def of_sets(self, depth: int) -> Part:
        parts = [self.vector(depth - 1) for _ in range(self.draw.choice([2, 2, 3]))]
        text = parts[0].text
        for part in parts[1:]:
            text += f" {self.one_of('and', 'or', 'or', 'unless')} {self.matching()} {part.text}"
        return Part(f"({text})", all(part.is_certain for part in parts), all(part.is_whole for part in parts),
                    False, any(part.is_time for part in parts))

    def of_values(self, depth: int) -> Part:
        inner = self.certain(depth - 1)
        exact = "abs ceil floor round sgn sqrt deg rad clamp clamp_min clamp_max".split()
        rounded = "exp ln log2 log10 asin acos atan sinh cosh tanh asinh acosh atanh".split()
        name = self.one_of(*exact, *exact, *rounded)
        if self.draw.random() < 0.1:
            return Part(f"{self.one_of('sin', 'cos', 'tan')}({self.selector().text})", False)
        count = {"round": self.draw.randint(0, 1), "clamp": 2, "clamp_min": 1, "clamp_max": 1}.get(name, 0)
        scalars = [self.scalar(depth - 1) for _ in range(count)]
        return Part(f"{name}({', '.join(part.text for part in (inner, *scalars))})", name in exact, False,
                    self.is_instant and inner.is_ordered, any(part.is_time for part in (inner, *scalars)))

    def of_labels(self, depth: int) -> Part:
        inner = self.vector(depth - 1)
        target, source, other = self.draw.choices([*LABELS, "__name__", "other"], k=3)
        form = self.one_of("$1", "${1}x", "$1x", "$2-$0", "$$1", "$first", "", "é $", "${")
        pattern = self.one_of("(.*)", "(?P<first>.)(.*)", "n(.*)|2", "", "(1)|(2)")
        return replace(inner, is_ordered=False, text=self.one_of(
            f'label_replace({inner.text}, "{target}", "{form}", "{source}", "{pattern}")',
            f'label_join({inner.text}, "{target}", "\\x2d", "{source}", "{other}")',
            f"sort({inner.text})", f"sort_desc({inner.text})", f"absent({inner.text})"))

    def of_time(self, depth: int) -> Part:
        field = self.one_of("year", "month", "day_of_month", "day_of_week", "day_of_year", "days_in_month",
                            "hour", "minute")
        could_anchor, self.may_anchor = self.may_anchor, False
        stamps = f"timestamp({self.vector(depth - 1).text})"
        self.may_anchor = could_anchor
        scalar = self.scalar(depth - 1)
        return self.draw.choice([
            Part(stamps, is_time=True), Part(f"{field}({stamps} * {self.one_of('1', '1.7', '-0.1')})"),
            Part(f"{field}()"), replace(scalar, text=f"vector({scalar.text})"),
            Part(f"timestamp({self.bare_selector().text}{self.maybe(could_anchor, f' @ {START_S + 99}')})",
                 is_time=True)])

    def time(self) -> float:
        """Mostly on a round's start or a minute's, where the ends of ranges matter."""
        time = self.draw.uniform(START_S - 60, END_S + 400)
        return self.draw.choice([round(time), round(time), round(time / 60) * 60, round(time, 3)])

    def request(self) -> dict[str, object]:
        if self.draw.random() < 0.45:
            return {"query": self.query(True), "time": self.time()}
        start, step = self.time(), self.draw.choice([1, 1, 0.25, 2.5, 7, 60, 60, 300, 601])
        return {"query": self.query(False), "start": start, "step": step,
                "end": round(start + step * self.draw.choice([0, 0.5, 3, 10.5, 30]), 3)}
