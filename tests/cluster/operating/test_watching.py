"""Metrics, alerts, the dashboard, and the status page in a real browser."""

import json
import os
import re
import shutil
import subprocess
import sys
import urllib.parse
import urllib.request
from contextlib import suppress
from functools import partial
from pathlib import Path

import pytest
from playwright.sync_api import expect, sync_playwright

from harness import PATIENCE, ROOT, free_port, read, running, wait_until

expect.set_options(timeout=1000 * PATIENCE)


def promtool(*arguments, text=None):
    command = [Path(sys.executable).with_name("promtool"), *arguments]
    done = subprocess.run(command, input=text, text=True, capture_output=True)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.fixture
def page():
    errors = []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        tab = browser.new_page(viewport={"width": 1280, "height": 900})
        tab.on("pageerror", lambda error: errors.append(error))
        yield tab
    assert not errors


def test_alerts_and_dashboard_use_metrics_that_promtool_accepts(cluster):
    # A master has some of its metrics only once it leads a group.
    wait_until(lambda: "master_spare_masters" in cluster.masters[0].fetch("/metrics"), "it leads")
    pages = [node.fetch("/metrics") for node in (cluster.masters[0], cluster.owners[0])]
    for text in pages:
        promtool("check", "metrics", text=text)
    promtool("test", "rules", ROOT / "deploy/prometheus/alerts_test.yml")
    alerts = (ROOT / "deploy/prometheus/alerts.yml").read_text()
    dashboard = (ROOT / "deploy/grafana/dashboard.json").read_text()
    served = set(re.findall(r"^poolkv_\w+", "".join(pages), re.MULTILINE))
    assert set(re.findall(r"poolkv_\w+", alerts + dashboard)) <= served
    runbook = (ROOT / "docs/operating/alerts.md").read_text()
    names = re.findall(r"alert: (\w+)", alerts)
    assert all(name in runbook for name in names)
    cases = (ROOT / "deploy/prometheus/alerts_test.yml").read_text()
    assert set(re.findall(r"alertname: (\w+)\s+exp_alerts", cases)) == set(names)


def test_every_panel_of_the_dashboard_gets_figures_from_prometheus(cluster, store, key, tmp_path):
    targets = [node.http for node in cluster.masters + cluster.owners]
    job = {"job_name": "poolkv", "scrape_interval": "1s", "static_configs": [{"targets": targets}]}
    (tmp_path / "config").write_text(json.dumps({"scrape_configs": [job]}))
    address = f"127.0.0.1:{free_port()}"
    flags = [f"--config.file={tmp_path}/config", f"--storage.tsdb.path={tmp_path}/data"]
    panels = json.loads((ROOT / "deploy/grafana/dashboard.json").read_text())["panels"]
    fleet = cluster.status()["fleet"]

    def is_ready():
        with suppress(OSError), urllib.request.urlopen(f"http://{address}/-/ready"):
            return True
        return False

    def has_figures(expression):
        store.put(key, b"value")
        read(store, key)
        read(store, "no such key")
        expression = expression.replace("$__rate_interval", "1m").replace("$fleet", fleet)
        query = urllib.parse.urlencode({"query": expression})
        with urllib.request.urlopen(f"http://{address}/api/v1/query?{query}") as response:
            series = json.load(response)["data"]["result"]
        return series and all(one["value"][1] != "NaN" for one in series)

    program = Path(sys.executable).with_name("prometheus")
    with running(program, *flags, f"--web.listen-address={address}"):
        wait_until(is_ready, "Prometheus is ready")
        for panel in panels:
            for target in panel["targets"]:
                wait_until(partial(has_figures, target["expr"]), f"{panel['title']} has figures")


def test_an_owner_without_masters_is_healthy_but_not_ready(start_cluster):
    cluster = start_cluster(masters=1, owners=2)
    owner = cluster.owners[0]
    wait_until(owner.is_ready, "it is ready")
    with cluster.masters[0].paused():
        wait_until(lambda: not owner.is_ready(), "its leases have run out")
        assert owner.fetch("/healthz") == "ok\n"
    wait_until(owner.is_ready, "it is ready again")


def test_status_names_the_worker_with_an_old_lease(cluster, store, key):
    store.put(key, b"held")
    with store.get(key):
        wait_until(lambda: f"by pid {os.getpid()}" in cluster.tool("status"), "it is named")


def test_the_page_follows_a_live_cluster(start_cluster, page):
    cluster = start_cluster()
    store = cluster.connect(0)
    page.goto(f"http://{cluster.masters[1].http}/")
    expect(page.locator("#verdict")).to_have_text("Healthy")
    expect(page.locator(".owner")).to_have_count(4)

    def shows_puts():
        store.put("key", b"value")
        return page.locator(".tile", has_text="Puts").locator("b").inner_text() != "0"

    wait_until(shows_puts, "the rate of puts moves")
    expect(page.locator(".tile", has_text="Values").locator("b")).to_have_text("1")
    cluster.owners[3].kill()
    cluster.masters[0].kill()
    expect(page.locator("#problems")).to_contain_text("silent owners: o3")
    expect(page.locator("#problems")).to_contain_text("m0 is unreachable")
    cluster.masters[1].kill()
    expect(page.locator("#verdict")).to_have_text("No fresh status")


def test_the_map_of_600_hosts_fits_a_screen_and_names_are_only_text(cluster, page):
    status = cluster.status()
    model = status["owners"][0]
    status["owners"] = [model | {"name": f"<b>{i}", "incarnation": i} for i in range(600)]
    status["owners"][77]["state"] = "silent"
    status["namespaces"].append(status["namespaces"][0] | {"name": "<b>tenant", "quota": 1024})
    page.route("**/status.json", lambda route: route.fulfill(json=status))
    page.goto(f"http://{cluster.masters[0].http}/")
    expect(page.locator(".owner")).to_have_count(600)
    area = page.locator("#map").bounding_box()
    assert area["y"] + area["height"] <= 900
    assert page.evaluate("document.querySelector('#map .silent').offsetWidth") >= 20
    page.locator(".owner").nth(77).hover()
    expect(page.locator("#detail")).to_contain_text("<b>77 at ")
    expect(page.locator("#namespaces tr", has_text="<b>tenant")).to_contain_text("1 KiB")
    expect(page.locator("#map b, #namespaces b")).to_have_count(0)


def test_each_node_tells_its_fleet_even_after_a_restart_without_a_quorum(start_cluster):
    """The alerts on lost leaders go by it."""
    cluster = start_cluster(owners=2, pool_mib=16)
    series = f'poolkv_fleet_info{{fleet="{cluster.status()["fleet"]}"}} 1'

    def tells(node):
        with suppress(OSError):
            return series in node.fetch("/metrics")
        return False

    wait_until(lambda: all(map(tells, cluster.masters + cluster.owners)), "all tell it")
    for master in cluster.masters:
        master.kill()
    cluster.masters[0].restart()
    wait_until(lambda: tells(cluster.masters[0]), "it tells it again")
