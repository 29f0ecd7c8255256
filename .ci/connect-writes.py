"""Makes each usual write as a client of Spark Connect, and holds it against Spark's own write."""
import os

from pyspark.sql import SparkSession

spark = SparkSession.builder.remote(os.environ["SPARK_REMOTE"]).getOrCreate()
spark.range(3000).selectExpr("id AS a", "IF(id % 10 = 0, 0, id % 700) AS k", "int(id % 3) AS day").createOrReplaceTempView("l")
spark.range(2000).selectExpr("id AS b", "IF(id % 20 = 0, 0, id % 900) AS k").createOrReplaceTempView("r")
QUERY = "SELECT a, {} AS c, coalesce(day, 7) AS day FROM l FULL JOIN r USING (k) WHERE a IS DISTINCT FROM 5"
FAILS = "IF(b = 1999, raise_error('the query fails'), a * 1.1 + b)"


def table(name):
    return spark.table(name)


def folder(name):
    return spark.read.parquet(os.path.abspath(name))


def rows(value):
    return spark.sql(QUERY.format(value))


# In this order; each has how it writes a value of the column c, and how it is read.
WRITES = {
    "a new folder": (lambda to, c: rows(c).write.partitionBy("day").parquet(os.path.abspath(to)), folder),
    "an append to it": (lambda to, c: rows(c).write.partitionBy("day").parquet(os.path.abspath(to), mode="append"), folder),
    "an overwrite of it": (lambda to, c: rows(c).write.parquet(os.path.abspath(to), mode="overwrite"), folder),
    "INSERT OVERWRITE DIRECTORY": (
        lambda to, c: spark.sql(f"INSERT OVERWRITE DIRECTORY '{os.path.abspath(to)}' USING parquet {QUERY.format(c)}"), folder),
    "CREATE TABLE AS": (lambda to, c: spark.sql(f"CREATE TABLE {to} USING parquet PARTITIONED BY (day) AS {QUERY.format(c)}"), table),
    "INSERT INTO": (lambda to, c: spark.sql(f"INSERT INTO {to} {QUERY.format(c)}"), table),
    "INSERT OVERWRITE PARTITION": (
        lambda to, c: spark.sql(f"INSERT OVERWRITE {to} PARTITION (day = 1) SELECT a, c FROM ({QUERY.format(c)})"), table),
    "insertInto": (lambda to, c: rows(c).write.insertInto(to, overwrite=True), table),
    "saveAsTable, append": (lambda to, c: rows(c).write.partitionBy("day").saveAsTable(to, mode="append"), table),
    "saveAsTable, overwrite": (lambda to, c: rows(c).withColumnRenamed("c", "d").write.saveAsTable(to, mode="overwrite"), table),
}


def content(read, name):
    return read(name).selectExpr("count(*)", "sum(decimal(xxhash64(*) >> 32))").first()


ours, sparks = "connect_ours", "connect_sparks"
existing = set()
for number, (name, (write, read)) in enumerate(WRITES.items()):
    value = f"a * 1.1 + b + {number}"
    spark.conf.set("spark.evenjoin.mode", "always")
    if read in existing:
        try:
            write(ours, FAILS)
            raise AssertionError(f"{name} did not fail")
        except Exception as failure:
            assert "the query fails" in str(failure), failure
        assert content(read, ours) == content(read, sparks), f"{name} failed, and changed the old rows"
    write(ours, value)
    # Spark's own files have their compression in their names.
    assert not any("snappy" in file for file in read(ours).inputFiles()), f"{name} was Spark's write"
    spark.conf.set("spark.evenjoin.mode", "never")
    write(sparks, value)
    assert content(read, ours) == content(read, sparks), name
    existing.add(read)
print(f"Through Spark Connect, {len(WRITES)} kinds of write were evenjoin's, gave Spark's rows, and left the old ones when they failed")
