"""Adds up the JUnit reports that scripts/test leaves in a folder, and names the tests that failed."""

import sys
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree


def cases_in(reports: Path) -> list[ElementTree.Element]:
    cases = [case for path in reports.glob("*/*.xml") for case in ElementTree.parse(path).iter("testcase")]
    # A program that crashed, or is no GoogleTest program, left no report of its own and counts as one test.
    return cases + [program for program in ElementTree.parse(reports / "ctest.xml").iter("testcase")
                    if not (reports / "gtest" / f"{program.get('name')}_test.xml").exists()]


def failures(case: ElementTree.Element) -> list[ElementTree.Element]:
    return case.findall("failure") + case.findall("error")


def outcome(case: ElementTree.Element) -> str:
    if failures(case):
        return "failed"
    return "skipped" if case.find("skipped") is not None or case.get("status") == "notrun" else "passed"


def main(reports: Path) -> int:
    cases = cases_in(reports)
    for case in cases:
        for failure in failures(case)[:1]:
            print(f"FAILED {case.get('classname')}::{case.get('name')}: {failure.get('message', '')[:1000]}")
    total = Counter(outcome(case) for case in cases)
    if total["skipped"]:
        print(f"{total['skipped']} skipped")
    print(f"{total['passed']} passed, {total['failed']} failed")
    return 1 if total["failed"] else 0


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
