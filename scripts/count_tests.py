"""Adds up the JUnit reports that scripts/test leaves in a folder."""

import sys
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree


def outcomes(report: Path) -> Counter[str]:
    counts: Counter[str] = Counter()
    for case in ElementTree.parse(report).iter("testcase"):
        counts[outcome(case)] += 1
    return counts


def outcome(case: ElementTree.Element) -> str:
    if case.find("failure") is not None or case.find("error") is not None:
        return "failed"
    return "skipped" if case.find("skipped") is not None or case.get("status") == "notrun" else "passed"


def main(reports: Path) -> int:
    total = sum((outcomes(report) for report in reports.glob("*/*.xml")), Counter[str]())
    # A program that crashed, or is no GoogleTest program, left no report of its own and counts as one test.
    for program in ElementTree.parse(reports / "ctest.xml").iter("testcase"):
        if not (reports / "gtest" / f"{program.get('name')}_test.xml").exists():
            total[outcome(program)] += 1
    if total["skipped"]:
        print(f"{total['skipped']} skipped")
    print(f"{total['passed']} passed, {total['failed']} failed")
    return 1 if total["failed"] else 0


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
