"""Runs each kind of written join on several executor processes that got the jar with --jars, and compares its rows with Spark's.

Such an executor loads evenjoin's classes with another loader than Spark's. The command line and the Java tests have both on one class path.
"""
import atexit
import json
from pathlib import Path
from typing import Any

from pyspark.sql import DataFrame, SparkSession

spark = SparkSession.builder.config("spark.sql.shuffle.partitions", 4).getOrCreate()
atexit.register(spark.stop)

# A third of the clicks have one key, and both tables have keys without a partner.
TABLES = {
    "clicks": """SELECT if(id % 3 = 0, 7, id) AS k, id AS click, concat('page-', id % 50) AS page,
                        named_struct('os', concat('os-', id % 5), 'sizes', array(id, id % 7)) AS device, map(id % 4, id) AS tags FROM range(0, 30000, 1, 4)""",
    "views": "SELECT if(id % 2000 = 0, 7, 4 * id) AS k, id AS view, id % 1000 AS site FROM range(0, 10000, 1, 4)",
    "sites": "SELECT id % 900 AS site, concat('owner-', id) AS owner FROM range(0, 1000, 1, 2)",
}
FLAT = "SELECT k, click, page, view FROM clicks FULL JOIN views USING (k)"
NESTED = "SELECT k, device, tags, view FROM clicks LEFT JOIN views USING (k)"
CHAIN = "SELECT click, page, view, owner FROM clicks JOIN views USING (k) JOIN sites USING (site)"
WINDOW = "SELECT click, view, rank() OVER (PARTITION BY page ORDER BY view) AS place FROM clicks JOIN views USING (k)"


def fingerprint(rows: DataFrame) -> Any:
    return rows.selectExpr("count(*)", "sum(hash(to_json(struct(*))))").first()


def check(name: str, query: str, form: str = "none", stage: str | None = "join 1", **changes: str) -> None:
    """Writes the query under these settings. The report must name the form in which the keys were read first, and the stage."""
    settings = {"mode": "always", "onWriteFallback": "fail", "keysFirst": "never", "sharedTable": "never", **changes}
    for key, value in settings.items():
        spark.conf.set(f"spark.evenjoin.{key}", value)
    plan = spark.sql(f"EXPLAIN {query}").collect()[0][0]
    assert plan.count("EvenJoin ") == query.count("JOIN"), plan
    spark.sql(query).write.parquet(f"executors/{name}")
    for key in settings:
        spark.conf.unset(f"spark.evenjoin.{key}")

    report = json.loads(Path(f"executors/{name}/_manifest.json").read_text())["report"]
    if stage:
        assert report.get("keysFirst", {"form": "none"})["form"] == form, (name, report)
        assert stage in [each["name"] for each in report["stages"]], (name, report)
        assert sum(worker["rowsIn"] > 0 for worker in report["workers"]) > 1, (name, report)
    assert fingerprint(spark.read.parquet(f"executors/{name}")) == expected[query], name
    print(f"{name}: {expected[query][0]:,} rows, the same as Spark's own join", flush=True)


spark.conf.set("spark.evenjoin.mode", "never")
for table, rows in TABLES.items():
    spark.sql(rows).write.parquet(f"executors/{table}")
    spark.read.parquet(f"executors/{table}").createTempView(table)
expected = {query: fingerprint(spark.sql(query)) for query in (FLAT, NESTED, CHAIN, WINDOW)}

check("shuffled", FLAT)
check("filter", FLAT, "filter", "keys", keysFirst="filter")
check("bits", FLAT, "bits", "partners", keysFirst="bits")
check("streamed", FLAT, "right table", "build", sharedTable="right")
check("nested", NESTED)
check("nested-streamed", NESTED, "right table", "build", sharedTable="right", copyChunks="always")
check("large-cluster", FLAT, stage="route 0", hostShuffle="always", footersOnWorkers="always", wholeChunks="always", resume="always")
check("chain", CHAIN)
check("window", WINDOW, stage=None)  # A write over Spark's operators has an empty report.
