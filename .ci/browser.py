"""The report page as a browser shows it: with hostile keys, redacted, and with 1,000 workers."""

import json
import shutil
import subprocess
import sys
from itertools import combinations
from pathlib import Path

import duckdb
from playwright.sync_api import sync_playwright

KEYS = [
    "<script>alert('secret')</script>",
    '"><img src="http://127.0.0.1:9/secret" onerror=alert(1)>',
    "</td></table><style>*{display:none}</style>secret",
    "&lt;secret&gt; ${keys} %s",
    "secret" * 13,
]
WORKERS = 1000


def evenjoin(*arguments):
    subprocess.run(["./evenjoin", *map(str, arguments)], check=True, stdin=subprocess.DEVNULL)


def join_on_hostile_keys(work):
    table, result = work / "table.parquet", work / "result"
    rows = duckdb.sql("SELECT unnest(?) AS k FROM range(8000)", params=[KEYS])
    rows.write_parquet(str(table))
    shown = "--conf=spark.evenjoin.shownKeys=5"
    evenjoin("join", table, table, "--on", "k", "--never-match", "<i>secret", "--out", result, shown)
    return result


def with_many_workers(manifest):
    """No test has that many machines. One of them breaks the promise, which the page must not hide."""
    report = manifest["report"]
    loads = [2600] + [700 + worker * 37 % 600 for worker in range(1, WORKERS)]
    report["workers"] = [
        dict(report["workers"][0], id=str(worker), host=f"<u>host-{worker}", rowsIn=1000 * load, rowsOut=0)
        for worker, load in enumerate(loads)
    ]
    report["hotKeys"] += [dict(report["hotKeys"][0], value=f"key-{n}", hash=n, leftRows=9) for n in range(500)]
    report["stages"][-1]["retries"] = 12
    hosts = [f"<u>host-{worker}.{'a-long-domain.' * 4}example" for worker in range(3)]
    last = dict(hosts=hosts, count=100, lateMillis=900, activity="shuffle", bytesRatio=1.0, timeRatio=23.0)
    for stage in report["stages"]:
        millis = stage["times"]["ninetyMillis"]
        stage["times"].update(machines=WORKERS, halfMillis=millis // 2, ninetyMillis=millis * 3 // 4, whyLast=last)


def as_if_from_sql(manifest):
    manifest["options"] = {"sql": "INNER JOIN ON ((l.k = r.k) AND (l.k != 'secret'))", "write": "1"}


def edited(result, edit):
    copy = shutil.copytree(result, result.with_name(edit.__name__), copy_function=shutil.copy)
    manifest = json.loads((copy / "_manifest.json").read_text())
    edit(manifest)
    (copy / "_manifest.json").write_text(json.dumps(manifest))
    return copy


def show(browser, result, name, *options, width=1200):
    """Opens the page, which must run nothing, load nothing and fit its window."""
    file = result.with_name(name + ".html")
    evenjoin("report", result, "--out", file, *options)
    # Without the page's own policy, which would hide a lapse in its escaping.
    page = browser.new_page(viewport={"width": width, "height": 800}, bypass_csp=True)
    mishaps = []
    for event in "dialog", "pageerror", "request":
        page.on(event, lambda mishap: mishaps.append(mishap))
    page.goto(file.as_uri())
    page.screenshot(path=file.with_suffix(".png"), full_page=True)
    assert [getattr(mishap, "url", mishap) for mishap in mishaps] == [file.as_uri()], mishaps
    assert page.locator("script, img, u, p i, body style").count() == 0
    assert page.evaluate("document.documentElement.scrollWidth") <= width, f"{name} is wider than its window"
    return page


def overlap(a, b):
    return all(a[at] < b[at] + b[size] and b[at] < a[at] + a[size] for at, size in [("x", "width"), ("y", "height")])


def check_keys_show_as_they_are(page):
    assert sorted(page.locator("td.key").all_inner_texts()) == sorted(KEYS)
    assert "<i>secret" in page.inner_text("body")


def check_redacted(page):
    assert page.locator("td.key").all_inner_texts() == [f"key {rank + 1}" for rank in range(len(KEYS))]
    assert "secret" not in page.content()


def check_readable(page):
    assert page.evaluate("document.documentElement.scrollHeight") < 3500
    assert "12 retried" in page.inner_text(".timeline")
    assert page.inner_text(".lead").startswith("The job took")
    assert "and 97 more finished 0.9 s after the median: waiting for others" in page.inner_text(".phases")
    for chart in page.locator("figure").all():
        assert chart.locator("rect").count() == WORKERS
        labels = [label.bounding_box() for label in chart.locator("text").all() if label.text_content()]
        assert all(label["height"] >= 9 for label in labels), labels
        assert not any(overlap(a, b) for a, b in combinations(labels, 2)), labels

    measured = page.locator("figure").first
    measured.scroll_into_view_if_needed()
    over, promise = measured.locator("rect.over"), measured.locator(".promise path")
    assert over.count() == 1 and "<u>host-0" in over.text_content()
    bar = over.bounding_box()
    assert bar["width"] >= 1 and bar["y"] < promise.bounding_box()["y"]
    on_top = page.evaluate("([x, y]) => document.elementFromPoint(x, y).getAttribute('class')", [bar["x"] + 1, bar["y"] + 2])
    assert on_top == "over"


def main(work):
    work.mkdir(parents=True)
    result = join_on_hostile_keys(work)
    many = edited(result, with_many_workers)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        check_keys_show_as_they_are(show(browser, result, "hostile"))
        check_redacted(show(browser, result, "redacted", "--redact"))
        check_redacted(show(browser, edited(result, as_if_from_sql), "redacted-sql", "--redact"))
        check_readable(show(browser, many, "many"))
        check_readable(show(browser, many, "many-narrow", width=800))
        print(f"Chromium {browser.version}: keys are escaped and redacted, and {WORKERS:,} workers are readable")


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve())
