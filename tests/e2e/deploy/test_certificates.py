"""The page's certificate, as curl and a browser judge it."""
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from browser_harness import expect, find, open_browser
from clusters import Clusters, Machines
from gateway_harness import make_certificate
from grove_client import Reader
from harness import Cluster, wait_until
from page_certificates import started


def curl_accepts(url: str, authority: Path) -> bool:
    return subprocess.run(["curl", "-sf", "--noproxy", "*", "--cacert", authority, url],
                          stdout=subprocess.DEVNULL).returncode == 0


def open_the_page(site: Cluster, authority: Path, home: Path) -> None:
    database = home / ".pki" / "nssdb"
    database.mkdir(parents=True)
    for words in ["-N", "--empty-password"], ["-A", "-n", "site", "-t", "C,,", "-i", str(authority)]:
        subprocess.run(["certutil", "-d", f"sql:{database}", *words], check=True)
    with open_browser(home) as browser:
        browser.get(site.api_urls()[0])
        find(browser, "#login:not([hidden]) input").send_keys(site.api_token() + "\n")
        expect(browser, "#charts figcaption", "4 readings")


@pytest.mark.parametrize("host, other", [("localhost", "127.0.0.1"), ("127.0.0.1", "localhost")])
def test_it_is_good_for_the_replicas_host(clusters: Clusters, machines: Machines, tmp_path: Path, host: str,
                                          other: str) -> None:
    site = started(clusters, machines, host)
    url, authority = site.api_urls()[0], site.dir / "keys" / "authority.pem"
    assert curl_accepts(url, authority) and not curl_accepts(url.replace(host, other), authority)
    open_the_page(site, authority, tmp_path / "home")


def test_a_site_gives_its_own_and_groves_clients_go_on(clusters: Clusters, machines: Machines,
                                                       tmp_path: Path) -> None:
    site = started(clusters, machines, "localhost")
    certificate, key = make_certificate(tmp_path)
    assert not curl_accepts(site.api_urls()[0], certificate)
    shutil.copy(certificate, site.dir / "replicas/1/site.pem")
    shutil.copy(key, site.dir / "replicas/1/site.key")
    assert "localhost.bundle" in site.run("apply", site.campus_file).stdout
    for file in site.dir.glob("replicas/1/site.*"):
        shutil.copy(file, machines.root / "1")
    machines.processes["1"].send_signal(signal.SIGHUP)
    wait_until(lambda: curl_accepts(site.api_urls()[0], certificate), "the site's certificate")
    open_the_page(site, certificate, tmp_path / "home")
    assert len(site.results()) == len(list(Reader.of(site.dir).results())) == 2
