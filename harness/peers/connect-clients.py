"""Twenty analysts use one Spark Connect server at once: by themselves, beside a giant join, and while a giant is cancelled.

harness/connect runs it. The small joins are of the workload `analysts`. Each result's rows are counted, and compared with the count that
Spark's own join gives. The giant tests every pair of `three-percent`, so it can run for hours, and writes little.
"""

import argparse
import json
import os
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from pyspark.sql import SparkSession

options = argparse.ArgumentParser(description=__doc__)
for name in ("small", "giant", "out"):
    options.add_argument(name)
options.add_argument("--url", default="sc://127.0.0.1:15002")
options.add_argument("--clients", type=int, default=20)
options.add_argument("--head-starts", type=float, nargs="+", default=[1, 3, 5], help="the giant's, in seconds, in each round")
options = options.parse_args()


def client():
    spark = SparkSession.builder.remote(options.url).create()
    spark.conf.set("spark.evenjoin.mode", "always")
    return spark


def join(spark, tables, analyst):
    left, right = (spark.read.parquet(f"{tables}/{side}") for side in ("left", "right"))
    key, other = [("device_id", "campaign_id"), ("campaign_id", "device_id")][analyst % 2]
    return left.join(right.drop(other), key, ["left", "full"][analyst // 2 % 2])


def write(analyst):
    start = time.monotonic()
    join(analysts[analyst], options.small, analyst).write.mode("overwrite").parquet(f"{options.out}/{analyst}")
    return time.monotonic() - start


def write_giant():
    owner.sql(f"""SELECT click_id, impression_id FROM parquet.`{options.giant}/left` l JOIN parquet.`{options.giant}/right` r
        ON l.device_id = r.device_id AND xxhash64(click_id, impression_id) % 100000 = 0""").write.parquet(f"{options.out}/giant")


def small_joins():
    """Returns the slowest one's seconds."""
    return max(threads.map(write, range(options.clients)))


def check():
    found = list(threads.map(lambda analyst: analysts[analyst].read.parquet(f"{options.out}/{analyst}").count(), range(options.clients)))
    assert found == [expected[analyst % 4] for analyst in range(options.clients)], (found, expected)


threads = ThreadPoolExecutor(options.clients + 2)
analysts, owner, reference = [client() for _ in range(options.clients)], client(), client()
reference.conf.set("spark.evenjoin.mode", "never")
expected = [join(reference, options.small, analyst).count() for analyst in range(4)]
small_joins(), small_joins()  # The server becomes warm.

alone, beside, after = [], [], []
for head_start in options.head_starts:
    alone.append(small_joins())
    giant = threads.submit(write_giant)
    time.sleep(head_start)
    beside.append(small_joins())
    assert not giant.done(), f"The giant did not outlast the small joins: {giant.exception()}"
    check()
    threads.submit(lambda: (time.sleep(0.5), owner.interruptAll()))
    after.append(small_joins())
    check()
    assert "OPERATION_CANCELED" in str(giant.exception()), "The giant was not cancelled"
    assert not os.path.exists(f"{options.out}/giant"), "The cancelled giant has left a result"
    print(f"The slowest took {alone[-1]:.1f} s, {beside[-1]:.1f} s beside a giant, and {after[-1]:.1f} s as it was cancelled", flush=True)

ratios = [round(slow / statistics.median(alone), 2) for slow in (max(beside), max(after))]
print(json.dumps({"alone": alone, "beside_a_giant": beside, "as_it_is_cancelled": after, "worst_ratios": ratios}), flush=True)
# PySpark may hang at its exit when it has many sessions.
os._exit(0)
