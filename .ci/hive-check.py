"""Writes tables of a Hive metastore with evenjoin and without, and reads both through Spark's reader and Hive's."""
import fcntl
import glob
import os
import shutil
import tempfile

from pyspark.sql import SparkSession

spark = SparkSession.builder.enableHiveSupport().config("hive.exec.dynamic.partition.mode", "nonstrict").getOrCreate()
spark.range(3000).selectExpr("id AS a", "IF(id % 10 = 0, 0, id % 700) AS k", "int(id % 3) AS day").write.saveAsTable("l")
spark.range(2000).selectExpr("id AS b", "IF(id % 20 = 0, 0, id % 900) AS k").write.saveAsTable("r")
COLUMNS = "a, string(b), a / 8, date'2027-01-01' + day, array(a, b)"
FROM = "FROM l FULL JOIN r USING (k)"


def run(statement, mode="always"):
    spark.conf.set("spark.evenjoin.mode", mode)
    return spark.sql(statement)


def content(table, hives_reader):
    spark.conf.set("spark.sql.hive.convertMetastoreParquet", not hives_reader)
    rows = run(f"SELECT count(*), sum(decimal(shiftright(xxhash64(*), 32))) FROM {table}", "never").first()
    spark.conf.unset("spark.sql.hive.convertMetastoreParquet")
    return rows, sorted(run(f"SHOW PARTITIONS {table}").collect())


for table in "ours", "sparks":
    run(f"CREATE TABLE {table} (a BIGINT, b STRING, c DECIMAL(22, 3), d DATE, e ARRAY<BIGINT>) PARTITIONED BY (dt STRING, day INT) STORED AS PARQUET")
for statement in (
    f"INSERT INTO {{0}} PARTITION (dt = 'mon', day) SELECT {COLUMNS}, coalesce(day, 0) {FROM}",
    f"INSERT OVERWRITE {{0}} PARTITION (dt = 'mon', day = 1) SELECT {COLUMNS} {FROM} WHERE a + b > 900",
    f"INSERT OVERWRITE {{0}} SELECT {COLUMNS}, IF(day = 0, 'mon', 'Tue'), 2 {FROM}",
    "INSERT OVERWRITE {0} SELECT a, string(r.k), c + 1, d, e, dt, day FROM {0} t LEFT JOIN r ON t.a = r.b WHERE day = 2",
):
    plan = run("EXPLAIN " + statement.format("ours")).first()[0]
    assert "EvenJoinWrite" in plan, plan
    run(statement.format("ours"))
    run(statement.format("sparks"), "never")
    assert content("ours", False) == content("sparks", False) == content("ours", True), statement

run(f"CREATE TABLE created STORED AS PARQUET AS SELECT a, b {FROM}")
assert not glob.glob("spark-warehouse/created/*snappy*"), "the write was Spark's"

for columns in "a, b, day", "string(a) AS a, day":
    run(f"SELECT {columns} {FROM} WHERE day < 2").write.partitionBy("day").saveAsTable("replaced", mode="overwrite")
    run(f"SELECT {columns} {FROM} WHERE day < 2", "never").write.partitionBy("day").saveAsTable("dropped", mode="overwrite")
    assert content("replaced", False) == content("dropped", False)
assert len(glob.glob("spark-warehouse/replaced/day=*")) == 2 and not glob.glob("spark-warehouse/evenjoin_new*")

# A write through Hive's SerDe first puts back a table that a dead overwrite has set aside.
run("CREATE TABLE aside (a BIGINT) STORED AS TEXTFILE")
run("INSERT INTO aside VALUES (1)")
os.makedirs("spark-warehouse/.aside.evenjoin-0123456789abcdef.staging/result")
os.renames("spark-warehouse/aside", "spark-warehouse/.aside.evenjoin-0123456789abcdef.staging/aside/previous")
run("INSERT INTO aside VALUES (2)")
assert run("SELECT sum(a) FROM aside").first()[0] == 3

# Hive before version 4 reads timestamps only as INT96.
for table, mode in ("timed", "always"), ("timed_by_spark", "never"):
    run(f"CREATE TABLE {table} (a BIGINT, at TIMESTAMP) PARTITIONED BY (day INT) STORED AS PARQUET")
    run(f"INSERT INTO {table} PARTITION (day = 1) SELECT a, timestamp_micros(b * 987654321987 - 99) {FROM}", mode)
assert not glob.glob("spark-warehouse/timed/day=1/*snappy*"), "the write was Spark's"
for hives_reader in False, True:
    assert content("timed", hives_reader) == content("timed_by_spark", hives_reader)

# Hive's own reader scans a table of text, one of whose files is replaced meanwhile.
run("CREATE TABLE texts (a BIGINT, k BIGINT) PARTITIONED BY (day INT) STORED AS TEXTFILE")
run("INSERT INTO texts SELECT a, k, day FROM l")
replaced = os.path.abspath(glob.glob("spark-warehouse/texts/day=1/part-*")[0])


def replace_file(a):
    if a == 0 or a == 1:
        shutil.copy2(replaced, f"{replaced}.{os.getpid()}".replace("/part-", "/_"))
        os.replace(f"{replaced}.{os.getpid()}".replace("/part-", "/_"), replaced)
    return a


spark.udf.register("replace_file", replace_file, "bigint")
JOIN = "SELECT a, b FROM (SELECT replace_file(a) AS a, k FROM texts WHERE day = {}) LEFT JOIN r USING (k)"
run(JOIN.format(0)).write.parquet("of-another-partition")
assert os.path.exists("of-another-partition/_manifest.json"), "the write was Spark's"
# The second reads it in a stage before the join's, and the third in a partition that a subquery selects.
for query in JOIN.format(1), JOIN.replace("k FROM", "max(k) AS k FROM").format("1 GROUP BY a"), JOIN.format("(SELECT min(b) + 1 FROM r)"):
    try:
        run(query).write.parquet("of-two-versions")
        raise AssertionError(f"the change went unnoticed: {query}")
    except Exception as failure:
        assert "[INPUT_CHANGED]" in str(failure), failure

# A table's folder is a link, which is pointed elsewhere and then back. It has more files than there are cores.
run("CREATE TABLE unswapped (a BIGINT, k BIGINT) STORED AS TEXTFILE")
run("INSERT INTO unswapped SELECT id, id FROM range(0, 10, 1, 10)")
original = os.path.abspath("spark-warehouse/unswapped")


def swap(a, link, other, calls_until_back):
    calls = link + ".calls"
    with open(calls, "a") as counter:
        fcntl.flock(counter, fcntl.LOCK_EX)
        os.write(counter.fileno(), b".")
        target = {1: other, calls_until_back: original}.get(os.path.getsize(calls))
        if target:
            os.symlink(target, link + ".new")
            os.replace(link + ".new", link)
    return a


spark.udf.register("swap", swap, "bigint")
copy, empty = shutil.copytree(original, os.path.abspath("copy")), tempfile.mkdtemp(dir=os.getcwd())
# While the tasks open their files, and while Hive lists the folder. Each has its own link, since tasks outlive a failed job.
for table, side in (
    ("opened", "SELECT swap(a, '{link}', '{copy}', 10) AS a, k FROM opened"),
    ("listed", "SELECT swap(count(*), '{link}', '{empty}', 2) AS a, max(k) AS k FROM listed WHERE a >= (SELECT swap(0, '{link}', '{empty}', 2) FROM range(1))"),
):
    link = os.path.abspath(table)
    os.symlink(original, link)
    run(f"CREATE EXTERNAL TABLE {table} (a BIGINT, k BIGINT) STORED AS TEXTFILE LOCATION '{link}'")
    side = side.format(link=link, copy=copy, empty=empty)
    try:
        run(f"SELECT a, b FROM ({side}) LEFT JOIN r USING (k)").write.mode("overwrite").parquet("of-a-swap")
        raise AssertionError(f"the swap went unnoticed: {side}")
    except Exception as failure:
        assert "[INPUT_CHANGED]" in str(failure), failure
print("Hive's tables have the same rows and partitions as with Spark's own write")
