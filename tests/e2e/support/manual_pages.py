"""The commands that the manual prints."""
import re
import textwrap
from dataclasses import dataclass

from harness import ROOT

DOCS = ROOT / "docs"


def blocks_in(text: str, language: str) -> list[str]:
    return re.findall(rf"```{language}\n(.*?)```", text, re.DOTALL)


def code_blocks(page: str, language: str) -> list[str]:
    return blocks_in((DOCS / page).read_text(), language)


def has_lines(printed: str, shown: str) -> bool:
    """Whether the output has each line that a page shows, in which "..." stands for any text."""
    patterns = (".*".join(map(re.escape, line.split("..."))) for line in shown.splitlines())
    return all(re.search(pattern, printed) for pattern in patterns)


@dataclass
class Step:
    text: str
    commands: str
    shown: str  # What the page says that the commands print.


def numbered_steps(page: str, heading: str) -> list[Step]:
    """Those between this heading and the next."""
    text = (DOCS / page).read_text()
    section, = re.findall(rf"^#+ {re.escape(heading)}\n(.*?)(?=^#|\Z)", text, re.M | re.S)
    found = re.findall(r"^(\d+)\. (.*\n)((?: +.*\n|\n)*)", section, re.M)
    assert found and [int(number) for number, _, _ in found] == list(range(1, len(found) + 1)), heading
    bodies = [first_line + textwrap.dedent(rest) for _, first_line, rest in found]
    return [Step(body, "".join(blocks_in(body, "sh")), "".join(blocks_in(body, "text"))) for body in bodies]
