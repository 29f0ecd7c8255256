"""Times small and large jobs through each interface of the build in the current folder, for comparing two builds.

    python benchmarks/interfaces.py DATA SEED

It needs PySpark. The first run generates the tables into DATA. Each line has a job, its seconds and its rows, or 0 for a batch.
"""

import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from pyspark.sql import DataFrame, SparkSession

LAUNCHER = Path("cli/target/evenjoin/bin/evenjoin").resolve()
# The workload, its scale, the key and the kind of join.
JOBS = {
    "small": ("nightly", 0.002, "device_id", "full"),
    "large": ("nightly", 2, "device_id", "full"),
    "copied": ("long-text", 1, "site_id", "left"),
}
SMALL_WRITES = 15


def evenjoin(*arguments: object) -> int:
    done = subprocess.run([str(LAUNCHER), *map(str, arguments)], check=True, capture_output=True, text=True)
    return int(json.loads(done.stdout.splitlines()[-1]).get("rows", 0))


def seconds(action: Callable[[], object]) -> float:
    start = time.monotonic()
    action()
    return time.monotonic() - start


def time_command(name: str, *arguments: object) -> None:
    start = time.monotonic()
    rows = evenjoin(*arguments)
    print(f"{name} {time.monotonic() - start:.2f} {rows}")


def time_commands(data: Path, out: Path) -> None:
    for name, (_, _, key, how) in JOBS.items():
        line = f"{data / name}/left {data / name}/right --on {key} --how {how} --out {out / name} --overwrite"
        time_command(f"join-{name}", "join", *line.split())
        time_command(f"verify-{name}", "verify", out / name)
        (out / "batch.txt").write_text(line.replace(str(out / name), f"{out / name}-batch"))
        time_command(f"batch-{name}", "batch", out / "batch.txt")


def joined(spark: SparkSession, data: Path, name: str) -> DataFrame:
    left, right = (spark.read.parquet(str(data / name / side)) for side in ("left", "right"))
    _, _, key, how = JOBS[name]
    return left.join(right.drop(*set(left.columns) - {key}), key, how)


def time_writes(spark: SparkSession, data: Path, out: Path) -> None:
    def append_once() -> None:
        spark.conf.set("spark.evenjoin.runId", str(time.monotonic_ns()))
        joined(spark, data, "small").write.parquet(str(out / "sql-run-id"), mode="append")
        spark.conf.unset("spark.evenjoin.runId")

    def overwrite(name: str, kind: str) -> None:
        joined(spark, data, name).write.save(str(out / f"sql-{name}-{kind}"), format=kind, mode="overwrite")

    def report(name: str, kind: str, repeats: int, write: Callable[[], object]) -> None:
        median = statistics.median(seconds(write) for _ in range(repeats))
        print(f"{name} {median:.3f} {spark.read.load(str(out / name), format=kind).count()}")

    for kind in ("parquet", "csv"):
        report(f"sql-small-{kind}", kind, SMALL_WRITES, partial(overwrite, "small", kind))
    report("saved", "parquet", SMALL_WRITES, lambda: joined(spark, data, "small").write.saveAsTable("saved", mode="overwrite"))
    report("sql-run-id", "parquet", SMALL_WRITES, append_once)
    for name in ("large", "copied"):
        report(f"sql-{name}-parquet", "parquet", 3, partial(overwrite, name, "parquet"))


def main() -> None:
    data = Path(sys.argv[1]).resolve()
    for name, (workload, scale, _, _) in JOBS.items():
        if not (data / name).exists():
            evenjoin("generate", workload, "--scale", scale, "--seed", sys.argv[2], "--out", data / name)
    with tempfile.TemporaryDirectory(dir=data) as out:
        time_commands(data, Path(out))
        settings = {
            "spark.jars": str(next(Path("spark/target").resolve().glob("evenjoin-spark-*.jar"))),
            "spark.sql.extensions": "io.evenjoin.spark.EvenJoinExtensions",
            "spark.sql.warehouse.dir": out,
            "spark.driver.memory": "32g",
            "spark.log.level": "ERROR",
            "spark.ui.showConsoleProgress": "false",
        }
        with SparkSession.builder.master("local[*]").config(map=settings).getOrCreate() as spark:
            time_writes(spark, data, Path(out))


if __name__ == "__main__":
    main()
