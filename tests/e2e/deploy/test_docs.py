"""The help texts and the pages for users say what the programs do."""
import os
import re
import signal
import subprocess
from pathlib import Path

import pytest

from harness import GROVE, ROOT, grove
from manual_pages import DOCS, code_blocks, has_lines
from markdown_links import broken_links, manual_pages

OPTION = re.compile(r"--[a-z][a-z-]*")
PLAIN_WORD = re.compile(r" [A-Z]?[a-z]{3,}( |$)", re.MULTILINE)


def commands() -> list[str]:
    table = grove("--help").stdout.partition("Subcommands:")[2].partition("\n\n")[0]
    listed = re.findall(r"^  ([a-z]+) ", table, re.MULTILINE)
    assert "send" in listed
    return listed


def test_every_command_has_help_with_an_example_and_a_version() -> None:
    version = re.search(r'version = "(.*)"', (ROOT / "clients/python/pyproject.toml").read_text())
    assert version
    programs = [["grove"], ["grove-relay"], ["grove-collector"], ["grove-upgrade"]]
    for program, *words in programs + [["grove", command] for command in commands()]:
        def printed(option: str) -> str:
            return subprocess.check_output([GROVE.with_name(program), *words, option], text=True)

        assert printed("--version").split() == [program, version[1]]
        assert " ".join([program, *words]) in printed("--help").partition("\nExample")[2], (program, words)


def test_the_reference_has_every_command() -> None:
    assert sorted(re.findall(r"`grove ([a-z]+)`", (DOCS / "reference.md").read_text())) == sorted(commands())


def test_the_help_explains_every_option() -> None:
    for command in commands():
        entries = re.findall(r"^ +(?:-\w,)?--[a-z].*(?:\n {20,}\S.*)?", grove(command, "--help").stdout, re.M)
        unexplained = [entry for entry in entries if not PLAIN_WORD.search(entry)]
        assert entries and unexplained == [], command


def test_the_manual_uses_only_options_that_exist() -> None:
    offered = {command: set(re.findall(r"^ +(?:-\w,)?(--[a-z-]+)", grove(command, "--help").stdout, re.M))
               for command in commands()}
    for page in [ROOT / "README.md", *DOCS.glob("*.md")]:
        text = page.read_text()
        for command, words in re.findall(r"(?:^|[`/]|\$ |sudo )grove ([a-z]+)([^`|#\n]*)", text, re.M):
            assert set(OPTION.findall(words)) <= offered[command], (page.name, command)
        assert set(re.findall(rf"`({OPTION.pattern})", text)) <= set().union(*offered.values()), page.name


def test_the_example_campus_is_valid(tmp_path: Path) -> None:
    (tmp_path / "campus.json").write_text(code_blocks("campus-file.md", "json")[0])
    assert "rounds/s" in grove("plan", tmp_path / "campus.json").stdout


@pytest.mark.parametrize("page", manual_pages(ROOT), ids=os.path.basename)
def test_links_lead_somewhere(page: Path) -> None:
    assert broken_links(page) == []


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
    assert has_lines(printed, "".join(code_blocks("tutorial.md", "text"))), printed
    assert len((tmp_path / "floor-0.csv").read_text().splitlines()) > 1
