"""The help texts and the pages for users say what the programs do."""
import os
import re
import signal
import subprocess
from pathlib import Path

import pytest

from harness import GROVE, ROOT, grove

DOCS = ROOT / "docs"
OPTION = re.compile(r"--[a-z][a-z-]*")


def commands() -> list[str]:
    table = grove("--help").stdout.partition("Subcommands:")[2].partition("\n\n")[0]
    listed = re.findall(r"^  ([a-z]+) ", table, re.MULTILINE)
    assert "send" in listed
    return listed


def code_blocks(page: str, language: str) -> list[str]:
    return re.findall(rf"```{language}\n(.*?)```", (DOCS / page).read_text(), re.DOTALL)


def test_every_command_has_help_with_an_example_and_a_version() -> None:
    version = re.search(r'version = "(.*)"', (ROOT / "clients/python/pyproject.toml").read_text())
    assert version
    programs = [["grove"], ["grove-relay"], ["grove-collector"]]
    for program, *words in programs + [["grove", command] for command in commands()]:
        def printed(option: str) -> str:
            return subprocess.check_output([GROVE.with_name(program), *words, option], text=True)

        assert printed("--version").split() == [program, version[1]]
        assert " ".join([program, *words]) in printed("--help").partition("\nExample")[2], (program, words)


def test_the_reference_has_every_command_and_exactly_its_options() -> None:
    page = (DOCS / "reference.md").read_text()
    assert sorted(re.findall(r"^### grove (\w+)$", page, re.MULTILINE)) == sorted(commands())
    for chapter in page.split("\n## ")[1:]:
        shared, *sections = chapter.split("\n### ")
        for section in sections:
            if title := re.match(r"grove (\w+)\n", section):
                listing = grove(title[1], "--help").stdout
                offered = set(re.findall(r"^ +(?:-\w,)?(--[a-z-]+)", listing, re.MULTILINE))
                assert set(OPTION.findall(shared + section)) == offered - {"--help", "--version"}, title[1]


@pytest.mark.parametrize("page", sorted([*ROOT.glob("*.md"), *DOCS.glob("*.md")]), ids=os.path.basename)
def test_links_lead_somewhere(page: Path) -> None:
    prose = re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)
    for name, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", prose):
        target = page.parent / (name or page.name)
        assert target.exists(), name
        if anchor:
            titles = re.findall(r"^#+ (.*)", target.read_text().lower(), re.MULTILINE)
            assert anchor in [re.sub(r"[^\w -]", "", title).replace(" ", "-") for title in titles], name


def test_the_tutorial_prints_what_it_says(tmp_path: Path) -> None:
    environment = {**os.environ, "PATH": f"{GROVE.parent}:{os.environ['PATH']}"}
    with (tmp_path / "printed").open("w") as output:
        shell = subprocess.Popen(["bash", "-ec", "".join(code_blocks("tutorial.md", "sh"))], cwd=tmp_path,
                                 env=environment, stdout=output, start_new_session=True)
    try:
        assert shell.wait(120) == 0
    except BaseException:
        grove("down", "--dir", tmp_path / "run", check=False)
        os.killpg(shell.pid, signal.SIGKILL)
        raise
    printed = (tmp_path / "printed").read_text()
    for line in "".join(code_blocks("tutorial.md", "text")).splitlines():
        assert re.search(".*".join(map(re.escape, line.split("..."))), printed), line
    assert len((tmp_path / "floor-0.csv").read_text().splitlines()) > 1
