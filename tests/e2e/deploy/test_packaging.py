"""The main job, outside the checkout: from the Debian package, and from a clone."""
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

import harness
from clusters import Clusters
from harness import ROOT, Cluster
from markdown_links import broken_links, manual_pages


def run(*command: object, cwd: Path = ROOT) -> str:
    done = subprocess.run(list(map(str, command)), cwd=cwd, text=True, capture_output=True)
    assert done.returncode == 0, done.stdout[-4000:] + done.stderr[-4000:]
    return done.stdout


@pytest.fixture(scope="module")
def unpacked(package: Path) -> Path:
    run("dpkg-deb", "--extract", package, package.parent / "root")
    return package.parent / "root"


def run_the_main_job(prefix: Path, clusters: Clusters, monkeypatch: pytest.MonkeyPatch) -> None:
    """With the programs and the client library that are installed under `prefix`."""
    monkeypatch.setattr(harness, "GROVE", prefix / "bin/grove")
    monkeypatch.chdir(clusters.folder)
    example = clusters.folder / "example"
    run("cmake", "-G", "Ninja", "-S", prefix / "share/doc/grove/examples/send_readings", "-B", example,
        f"-DCMAKE_PREFIX_PATH={prefix}")
    run("cmake", "--build", example)

    cluster = clusters.up()
    programs = {Path(os.readlink(f"/proc/{node['pid']}/exe")) for node in cluster.nodes().values()}
    assert programs == {prefix / "bin/grove-relay", prefix / "bin/grove-collector"}
    cluster.send_and_check(range(3))
    assert run(example / "send-readings", cluster.dir, "f1-t.0=21.5").endswith(",f1-t.0,saved\n")


def test_the_package_works(unpacked: Path, clusters: Clusters, monkeypatch: pytest.MonkeyPatch) -> None:
    run_the_main_job(unpacked / "usr", clusters, monkeypatch)


def test_a_program_made_for_the_first_release_finds_the_library(unpacked: Path, tmp_path: Path) -> None:
    (tmp_path / "CMakeLists.txt").write_text(
        "cmake_minimum_required(VERSION 3.25)\nproject(Old CXX)\nfind_package(Grove 0.1 REQUIRED)\n")
    run("cmake", "-G", "Ninja", "-S", tmp_path, "-B", tmp_path / "build",
        f"-DCMAKE_PREFIX_PATH={unpacked / 'usr'}")
    assert [path for path in unpacked.rglob("libgrove.so.0.1") if path.resolve().is_file()]


def expect_python_to_send(python: object, cluster: Cluster, cwd: Path) -> None:
    program = ("import sys; from grove_client import Reader, Sender; "
               "print(Sender(sys.argv[1], ['f1-t.0']).send(0, [21.5]).wait(60).verdicts['f1-t.0'])")
    assert run(python, "-B", "-c", program, cluster.dir, cwd=cwd) == "saved\n"


def test_the_package_holds_the_python_client(unpacked: Path, cluster: Cluster) -> None:
    expect_python_to_send(sys.executable, cluster, unpacked / "usr/lib/python3/dist-packages")


def test_the_package_names_its_libraries(package: Path) -> None:
    needs = run("dpkg-deb", "--field", package, "Depends")
    wanted = ("libssl3", "libraft0 (<< 0.22.1.0)", "libabsl", "tzdata")
    assert [name for name in wanted if name not in needs] == []


def test_the_copyright_file_has_every_library(package: Path, unpacked: Path) -> None:
    listed = (unpacked / "usr/share/doc/grove/copyright").read_text()
    needs = re.findall(r"\b(?:coinor-)?lib[a-z+-]+", run("dpkg-deb", "--field", package, "Depends"))
    assert needs and [name for name in needs if f" {name}" not in listed] == []


def test_the_package_has_the_dashboard_and_the_alerts(unpacked: Path) -> None:
    for name in ("grafana/grove.json", "prometheus/alerts.yml"):
        assert (unpacked / "usr/share/grove" / name).read_bytes() == (ROOT / "packaging" / name).read_bytes()


def test_the_package_has_the_changelog_and_its_links_work(unpacked: Path) -> None:
    folder = unpacked / "usr/share/doc/grove"
    pages = manual_pages(folder)
    assert {folder / "README.md", folder / "CHANGELOG.md", folder / "docs/tutorial.md"} <= set(pages)
    assert [link for page in pages for link in broken_links(page)] == []


def test_building_the_package_builds_the_programs_and_no_tests() -> None:
    steps = run("ninja", "-C", harness.GROVE.parent, "-t", "commands", "package")
    sources = re.findall(rf" -c {re.escape(str(ROOT))}/(\w+)/", steps)
    assert set(sources) == {"src"}
    assert " -o grove-collector " in steps and "cpack" in steps.splitlines()[-1]


@pytest.mark.parametrize("program", ["grove", "grove-relay", "grove-collector"])
def test_each_program_has_help_and_the_packages_version(package: Path, unpacked: Path, program: str) -> None:
    path = unpacked / "usr/bin" / program
    assert run(path, "--version").split()[-1] == run("dpkg-deb", "--field", package, "Version").strip()
    assert "Usage" in run(path, "--help")


@pytest.mark.parametrize("node", ["relay", "collector", "gateway"])
def test_systemd_accepts_the_unit(unpacked: Path, tmp_path: Path, node: str) -> None:
    text = (unpacked / f"usr/lib/systemd/system/grove-{node}@.service").read_text()
    unit = tmp_path / f"grove-{node}@b1-f2.service"
    unit.write_text(text.replace("ExecStart=", f"ExecStart={unpacked}/usr/bin/"))
    done = subprocess.run(["systemd-analyze", "verify", unit], text=True, capture_output=True)
    assert done.returncode == 0 and unit.name not in done.stderr, done.stderr
    assert ("RestartPreventExitStatus=0" in text.splitlines()) == (node == "gateway")


@pytest.mark.skipif(not (ROOT / ".git").exists(), reason="this copy of the sources is no git repository")
def test_a_clone_installs_and_works(clusters: Clusters, monkeypatch: pytest.MonkeyPatch) -> None:
    clone, prefix = clusters.folder / "clone", clusters.folder / "prefix"
    run("git", "clone", "--quiet", ROOT.as_uri(), clone)
    run("scripts/build", cwd=clone)
    run("cmake", "--install", clone / "build", "--prefix", prefix)
    python = clusters.folder / "venv/bin/python"
    run(sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", python.parents[1])
    run("env", "CMAKE_CXX_COMPILER_LAUNCHER=ccache", f"CCACHE_BASEDIR={clone}", "CCACHE_NOHASHDIR=1",
        python, "-m", "pip", "install", "--no-index", "--no-build-isolation", "./clients/python", cwd=clone)
    run("rm", "-rf", clone)
    expect_python_to_send(python, clusters.up(), clusters.folder)
    run_the_main_job(prefix, clusters, monkeypatch)
