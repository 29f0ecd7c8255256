"""Twenty analysts use one Spark Connect server at once: by themselves, beside a giant join, and while a giant is cancelled.

harness/connect runs it. The tables are those of `evenjoin generate analysts`. Each result's rows are counted, and compared with
the count that Spark's own join gives.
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
options.add_argument("--rounds", type=int, default=3)
options.add_argument("--head-start", type=float, nargs="+", default=[1, 3, 5], help="the giant's, in seconds, in each round")
options = options.parse_args()


def client():
    spark = SparkSession.builder.remote(options.url).create()
    spark.conf.set("spark.evenjoin.mode", "always")
    return spark


def join(spark, tables, analyst):
    left, right = (spark.read.parquet(f"{tables}/{side}") for side in ("left", "right"))
    key, other = [("device_id", "campaign_id"), ("campaign_id", "device_id")][analyst % 2]
    return left.join(right.drop(other), key, ["left", "full"][analyst // 2 % 2])


def write(spark, tables, analyst, name):
    start = time.monotonic()
    join(spark, tables, analyst).write.mode("overwrite").parquet(f"{options.out}/{name}")
    return time.monotonic() - start


def small_joins():
    """Returns the slowest one's seconds."""
    return max(threads.map(lambda analyst: write(analysts[analyst], options.small, analyst, analyst), range(options.clients)))


def check():
    found = list(threads.map(lambda analyst: analysts[analyst].read.parquet(f"{options.out}/{analyst}").count(), range(options.clients)))
    assert found == [expected[analyst % 4] for analyst in range(options.clients)], (found, expected)


threads = ThreadPoolExecutor(options.clients + 2)
analysts, owner, reference = [client() for _ in range(options.clients)], client(), client()
reference.conf.set("spark.evenjoin.mode", "never")
expected = [join(reference, options.small, analyst).count() for analyst in range(4)]
small_joins(), small_joins()  # The server becomes warm.

alone, beside, overlapped = [], [], []
for head_start in (options.head_start * options.rounds)[: options.rounds]:
    alone.append(small_joins())
    giant = threads.submit(write, owner, options.giant, 2, "giant")
    time.sleep(head_start)
    beside.append(small_joins())
    overlapped.append(not giant.done())
    giant_seconds = giant.result()
    check()
    print(f"The slowest took {alone[-1]:.1f} s, and {beside[-1]:.1f} s beside a giant of {giant_seconds:.1f} s", flush=True)

giant = threads.submit(write, owner, options.giant, 2, "cancelled")
time.sleep(options.head_start[0])
threads.submit(lambda: (time.sleep(0.5), owner.interruptAll()))
small_joins()
check()
assert "OPERATION_CANCELED" in str(giant.exception()), "The giant was not cancelled"
try:
    reference.read.parquet(f"{options.out}/cancelled").count()
    raise AssertionError("The cancelled giant has left a result")
except Exception as missing:
    assert "PATH_NOT_FOUND" in str(missing), missing

ratio = statistics.median(beside) / statistics.median(alone)
print(json.dumps({"alone": alone, "beside_a_giant": beside, "giant_outlasted_them": overlapped, "ratio": round(ratio, 2)}), flush=True)
# PySpark may hang at its exit when it has many sessions.
os._exit(0)
