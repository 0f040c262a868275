"""Turns pages of format=packed into columns: docs/dev/results.md#packed-rows."""
import json
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Iterable, NamedTuple, Optional

import numpy
from numpy.typing import NDArray


class Labels(NamedTuple):
    """A column of text, as an index into `texts` for each row, or -1 for none."""
    codes: NDArray[Any]
    texts: list[str]

    def expanded(self) -> NDArray[Any]:
        return numpy.array([*self.texts, None], dtype=object).take(self.codes)


def read_columns(pages: Iterable[bytes]) -> tuple[dict[str, NDArray[Any]], dict[str, Labels]]:
    """The columns of numbers, and those of text: `metric`, `unit`, and `group.TAG` for each tag."""
    splitting = []
    labels: list[dict[str, str]] = []
    last_header, first_label = b"", 0
    with ThreadPoolExecutor(1) as pool:  # Splits each page while the replica makes the next.
        for page in pages:
            header = page[:page.index(b"\n") + 1]
            if header != last_header:  # An edit of the campus may come between two pages.
                parsed, last_header, first_label = json.loads(header), header, len(labels)
                row_type = numpy.dtype([tuple(field) for field in parsed["fields"]])
                labels += map(_flattened, parsed["labels"])
            splitting.append(pool.submit(_split, numpy.frombuffer(page, row_type, offset=len(header)),
                                         first_label))
    parts = [each.result() for each in splitting]
    columns = {name: None for part in parts for name in part}.keys()
    for part in parts:  # An edit may have brought extremes or bands.
        part.update({name: numpy.full(len(part["label"]), numpy.nan) for name in columns - part.keys()})
    numbers = {name: numpy.concatenate([part.pop(name) for part in parts]) for name in list(columns)}
    label_of_row = numbers.pop("label")
    names = dict.fromkeys(["metric", "unit", *(name for label in labels for name in label)])
    return numbers, {name: _coded([label.get(name) for label in labels], label_of_row) for name in names}


def _split(table: NDArray[Any], first_label: int) -> dict[str, NDArray[Any]]:
    columns = {name: table[name].copy() for name in table.dtype.names or ()}
    return {**columns, "label": columns["label"].astype(numpy.intp) + first_label}


def _flattened(label: dict[str, Any]) -> dict[str, str]:
    tags = {f"group.{tag}": value for tag, value in label["group"].items()}
    return {"metric": label["metric"], "unit": label.get("unit", ""), **tags}


def _coded(text_of_label: list[Optional[str]], label_of_row: NDArray[Any]) -> Labels:
    texts = sorted({text for text in text_of_label if text is not None})
    codes: dict[Optional[str], int] = {None: -1, **{text: code for code, text in enumerate(texts)}}
    return Labels(numpy.array([codes[text] for text in text_of_label], numpy.int32).take(label_of_row), texts)
