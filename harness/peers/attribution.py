"""Times each spelling of the as-of join and of a window on the workload `attribution`, beside the plain join of `uniform`.

Statements run in one warm PySpark with the jar. The command line and the peers are timed as whole processes. The first
result of each form is checked against DuckDB.
"""

import argparse
import glob
import os
import random
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import warnings

HOME = os.path.dirname(os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
LEFT = "click_id, c.device_id, click_campaign, clicked_at, cost, country"
RIGHT = ["impression_id", "shown_campaign", "shown_at", "bid", "publisher"]
COLUMNS = f"{LEFT}, {', '.join(RIGHT)}"
JOIN = "clicks c LEFT JOIN impressions i ON c.device_id = i.device_id"
BEFORE = f"{JOIN} AND shown_at <= clicked_at"
BETWEEN = "clicked_at BETWEEN shown_at AND shown_at + INTERVAL 2 SECOND"
ASOF_JOIN = "clicks c LEFT ASOF JOIN impressions i MATCH_CONDITION (clicked_at >= shown_at) ON c.device_id = i.device_id"

AS_OF = {
    "asof-join": f"SELECT {COLUMNS} FROM {ASOF_JOIN}",
    "row_number": f"""SELECT * EXCEPT (n) FROM (SELECT {COLUMNS},
        row_number() OVER (PARTITION BY click_id ORDER BY shown_at DESC) AS n FROM {BEFORE}) WHERE n = 1""",
    "row_number-text": f"""SELECT * EXCEPT (n) FROM (SELECT {COLUMNS},
        row_number() OVER (PARTITION BY string(click_id) ORDER BY shown_at DESC) AS n FROM {BEFORE}) WHERE n = 1""",
    "max": f"SELECT {LEFT}, max(shown_at) AS shown_at FROM {BEFORE} GROUP BY ALL",
    "max_by": f"SELECT {LEFT}, {', '.join(f'max_by({c}, shown_at) AS {c}' for c in RIGHT)} FROM {BEFORE} GROUP BY ALL",
}

# Each window, and a BETWEEN of the same pairs if that is not the plain one.
SECONDS = "date_trunc('second', clicked_at) BETWEEN date_trunc('second', shown_at) AND date_trunc('second', shown_at) + INTERVAL 1 SECOND"
WINDOWS = {
    "between": (BETWEEN, BETWEEN),
    "difference": ("clicked_at - shown_at BETWEEN INTERVAL 0 SECOND AND INTERVAL 2 SECOND", BETWEEN),
    "abs": ("abs(shown_at - clicked_at) <= INTERVAL 1 SECOND",
            "clicked_at BETWEEN shown_at - INTERVAL 1 SECOND AND shown_at + INTERVAL 1 SECOND"),
    "unix_timestamp": ("unix_timestamp(clicked_at) - unix_timestamp(shown_at) BETWEEN 0 AND 1", SECONDS),
    "cast": ("bigint(timestamp(clicked_at)) - bigint(timestamp(shown_at)) BETWEEN 0 AND 1", SECONDS),
    "datediff": ("clicked_at >= shown_at AND datediff(MILLISECOND, shown_at, clicked_at) <= 2000", BETWEEN),
    "or": ("""(clicked_at BETWEEN shown_at AND shown_at + INTERVAL 1 SECOND
        OR clicked_at - shown_at BETWEEN INTERVAL 1 SECOND AND INTERVAL 2 SECOND)""", BETWEEN),
    "or-null": (f"({BETWEEN} OR shown_at IS NULL)", BETWEEN),
    "second-window": (f"click_campaign BETWEEN shown_campaign - 50000 AND shown_campaign + 50000 AND {BETWEEN}", BETWEEN),
}
COUNT = f"SELECT country, count(*) AS pairs, sum(shown_campaign) AS total FROM {BEFORE} GROUP BY country"


def duck(data):
    import duckdb

    database = duckdb.connect(config={"preserve_insertion_order": False, "temp_directory": f"{data}/spill"})
    database.execute("SET enable_progress_bar = false")
    for name, side in (("clicks", "left"), ("impressions", "right")):
        database.execute(f"CREATE VIEW {name} AS FROM '{data}/attribution/{side}/*.parquet'")
    return database


def duckdb_peer(data):
    duck(data).execute(f"""COPY (SELECT {COLUMNS} FROM clicks c ASOF LEFT JOIN impressions i
        ON c.device_id = i.device_id AND clicked_at >= shown_at) TO '{data}/out'
        (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1, ROW_GROUP_SIZE_BYTES '32MB', PER_THREAD_OUTPUT)""")


def polars_peer(data, engine="streaming"):
    import polars as pl

    clicks = pl.scan_parquet(f"{data}/attribution/left/*.parquet").sort("clicked_at")
    impressions = pl.scan_parquet(f"{data}/attribution/right/*.parquet").sort("shown_at")
    joined = clicks.join_asof(impressions, left_on="clicked_at", right_on="shown_at", by="device_id", check_sortedness=False)
    joined.sink_parquet(f"{data}/out/result.parquet", compression_level=1, maintain_order=False, mkdir=True, engine=engine)


PEERS = {"duckdb": duckdb_peer, "polars": polars_peer, "polars-in-memory": lambda data: polars_peer(data, "in-memory")}


class Benchmark:
    def __init__(self, options, data):
        self.options, self.data, self.out = options, data, f"{data}/out"
        self.expected = {}
        for workload in ("attribution", "uniform"):
            self.evenjoin("generate", workload, f"--scale={options.scale}", f"--seed={options.seed}", f"--out={data}/{workload}")
        self.database = duck(data)
        self.spark = self.start_spark()

    def start_spark(self):
        from pyspark.sql import SparkSession

        settings = {
            "spark.jars": glob.glob(f"{HOME}/spark/target/evenjoin-spark*.jar")[0],
            "spark.sql.extensions": "io.evenjoin.spark.EvenJoinExtensions",
            "spark.sql.join.asofJoin.enabled": "true",
            "spark.sql.session.timeZone": "UTC",
            "spark.sql.parquet.compression.codec": "zstd",
            "spark.driver.memory": self.options.heap,
            "spark.driver.extraJavaOptions": "-XX:+UseParallelGC",
            "spark.local.dir": f"{self.data}/spill",
            "spark.ui.enabled": "false",
            "spark.ui.showConsoleProgress": "false",
            "spark.log.level": "ERROR",
        }
        spark = SparkSession.builder.master(self.options.master).config(map=settings).getOrCreate()
        for name, folder in (("clicks", "attribution/left"), ("impressions", "attribution/right"), ("l", "uniform/left"), ("r", "uniform/right")):
            spark.read.parquet(f"{self.data}/{folder}").createTempView(name)
        return spark

    def evenjoin(self, *words):
        subprocess.run([f"{HOME}/evenjoin", *words], check=True, capture_output=True)

    def join(self, workload, *options):
        tables = [f"{self.data}/{workload}/{side}" for side in ("left", "right")]
        self.evenjoin("join", *tables, "--on=device_id", f"--out={self.out}", f"--master={self.options.master}", *options)

    def merge_asof(self):
        import pyspark.pandas as ps

        clicks = self.spark.table("clicks").pandas_api(index_col="click_id").reset_index()
        impressions = self.spark.table("impressions").pandas_api(index_col="impression_id").reset_index()
        ps.merge_asof(clicks, impressions, left_on="clicked_at", right_on="shown_at", by="device_id").to_parquet(self.out)

    def forms(self):
        """Each form's name, the form that it is measured against, how it runs, and how its result is checked."""
        def sql(query):
            return lambda: self.spark.sql(query).write.parquet(self.out)

        def peer(name):
            return lambda: subprocess.run([sys.executable, __file__, name, self.data], check=True)

        uniform = f"SELECT {COLUMNS}, i.device_id AS device_id_right FROM l c FULL JOIN r i ON c.device_id = i.device_id"
        yield "uniform", "uniform", sql(uniform), None
        for name, query in AS_OF.items():
            yield name, "uniform", sql(query), self.check_as_of
        yield "merge_asof", "uniform", self.merge_asof, self.check_as_of
        yield "count", "uniform", sql(COUNT), self.check_count
        for name, (window, plain) in WINDOWS.items():
            yield name, "between", sql(f"SELECT {COLUMNS} FROM {JOIN} AND {window}"), lambda plain=plain: self.check_window(plain)
        yield "cli-uniform", "cli-uniform", lambda: self.join("uniform", "--how=full"), None
        yield "cli-asof", "cli-uniform", lambda: self.join("attribution", "--how=left", "--asof=right.shown_at <= left.clicked_at"), self.check_as_of
        for name in PEERS:
            yield name, "cli-asof", peer(name), lambda: self.check_as_of(ties=False)

    def fingerprint(self, columns, rows=None):
        rows = rows or f"'{self.out}/*.parquet'"
        return self.database.execute(f"SELECT count(*), sum(hash(hash({columns}))) FROM {rows}").fetchone()

    def check_as_of(self, ties=True):
        """Of impressions at the same time, evenjoin takes the one with the greatest id. The peers have rules of their own."""
        if "as-of" not in self.expected:
            self.database.execute(f"""CREATE TABLE nearest AS SELECT click_id, impression_id, shown_at FROM clicks c ASOF LEFT JOIN
                (SELECT device_id, shown_at, max(impression_id) AS impression_id FROM impressions GROUP BY ALL) i
                ON c.device_id = i.device_id AND clicked_at >= shown_at""")
            self.expected["as-of"] = True
        written = self.database.sql(f"FROM '{self.out}/*.parquet'").columns
        columns = "click_id, epoch_us(shown_at)" + (", impression_id" if ties and "impression_id" in written else "")
        assert self.fingerprint(columns) == self.fingerprint(columns, "nearest")

    def check_window(self, plain):
        """DuckDB joins on slots of three seconds as well, since it would otherwise test every pair of the giant key."""
        if plain not in self.expected:
            near = "(SELECT *, unnest([0, 1]) + (epoch_us(shown_at) - 1000000) // 3000000 AS slot FROM impressions)"
            rows = f"clicks c LEFT JOIN {near} i ON c.device_id = i.device_id AND epoch_us(clicked_at) // 3000000 = slot AND {plain}"
            self.expected[plain] = self.fingerprint("click_id, impression_id", rows)
        assert self.fingerprint("click_id, impression_id") == self.expected[plain]

    def check_count(self):
        running = """(SELECT device_id, shown_at, sum(count(*)) OVER w AS n, sum(sum(shown_campaign)) OVER w AS s FROM impressions
            GROUP BY device_id, shown_at WINDOW w AS (PARTITION BY device_id ORDER BY shown_at))"""
        rows = f"""(SELECT country, sum(coalesce(n, 1)) AS pairs, sum(s) AS total FROM clicks c ASOF LEFT JOIN {running} i
            ON c.device_id = i.device_id AND clicked_at >= shown_at GROUP BY country)"""
        columns = "(md5_number(country) >> 64)::UBIGINT, pairs::BIGINT, total::BIGINT"
        assert self.fingerprint(columns) == self.fingerprint(columns, rows)

    def cpu_seconds(self):
        with open(f"/proc/{self.spark.sparkContext._gateway.proc.pid}/stat") as stat:
            jvm = sum(map(int, stat.read().split()[13:15])) / 100
        return jvm + os.times().children_user + os.times().children_system

    def time(self, run):
        shutil.rmtree(self.out, ignore_errors=True)
        os.sync()
        started, cpu = time.monotonic(), self.cpu_seconds()
        run()
        return time.monotonic() - started, self.cpu_seconds() - cpu

    def run(self):
        forms = [form for form in self.forms() if not self.options.forms or form[0] in self.options.forms]
        # The JVM compiles most of its code in the first two joins, and the command line archives its classes in its first.
        for _, _, run, _ in forms[:2] * self.options.warmups + [form for form in forms if form[0] == "cli-uniform"]:
            self.time(run)
        timings = {name: [] for name, *_ in forms}
        for repeat in range(self.options.repeats):
            for name, _, run, check in forms:
                if repeat == 0 or name not in PEERS:
                    timings[name].append(self.time(run))
                    print(f"{name}: {timings[name][-1][0]:.1f} s", file=sys.stderr, flush=True)
                if repeat == 0 and check:
                    check()
        print(f"scale {self.options.scale}, seed {self.options.seed}: seconds, their ratio, CPU seconds")
        medians = {name: statistics.median(seconds for seconds, _ in runs) for name, runs in timings.items()}
        for name, measure, _, _ in forms:
            seconds, cpu = zip(*timings[name])
            ratio = f"{medians[name] / medians[measure]:5.2f} of {measure}" if measure in medians else ""
            print(f"{name:16} {medians[name]:5.1f} ({min(seconds):.1f}-{max(seconds):.1f}) {ratio:20} {statistics.median(cpu):5.0f}")


if __name__ == "__main__" and len(sys.argv) == 3 and sys.argv[1] in PEERS and os.path.isdir(sys.argv[2]):
    PEERS[sys.argv[1]](sys.argv[2])
    # The result is written, so the time that the engine takes to free its memory does not count.
    os._exit(0)
elif __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="harness/attribution", description=__doc__)
    parser.add_argument("forms", nargs="*", help="by default, all")
    parser.add_argument("--scale", default="5")
    parser.add_argument("--seed", default=random.randrange(1_000_000))
    parser.add_argument("--repeats", type=int, default=3, help="a peer runs once")
    parser.add_argument("--warmups", type=int, default=1)
    parser.add_argument("--heap", default="48g")
    parser.add_argument("--master", default="local[*]")
    parser.add_argument("--dir", help="where to make the scratch folder")
    arguments = parser.parse_args()
    warnings.simplefilter("ignore")
    with tempfile.TemporaryDirectory(dir=arguments.dir) as scratch:
        Benchmark(arguments, scratch).run()
