# Python UDFs around a join under our write, against Spark's own join and write. Only PySpark can make them.
import os
from typing import Iterator

import pandas as pd
from pyspark.errors import PythonException
from pyspark.sql import SparkSession
from pyspark.sql.functions import col, pandas_udf, udf

spark = SparkSession.builder.config("spark.sql.shuffle.partitions", 4).getOrCreate()
spark.range(0, 100_000, 1, 4).selectExpr("id AS a", "IF(id < 900, 0, nullif(id, 5000)) AS k", "repeat(string(id), IF(id < 900, 1, 800)) AS text").write.parquet("udf-left")
spark.range(0, 20_000, 1, 2).selectExpr("id AS b", "IF(id < 200, 0, id * 10) AS k").write.parquet("udf-right")
left, right = spark.read.parquet("udf-left"), spark.read.parquet("udf-right")
calls = spark.sparkContext.accumulator(0)


def counted(value):
    calls.add(1)
    return -1 if value is None else 2 * value


pickled = udf(counted, "long", useArrow=False)
arrow = udf(lambda text, end="": f"{text and text[:3]}{end}", "string", useArrow=True)
seven = udf(lambda: 7, "int")
parts = udf(lambda a: {"a": a, "all": [a, a]}, "a long, all array<long>")


@pandas_udf("double")
def gap(a: pd.Series, b: pd.Series) -> pd.Series:
    return (a - b).astype("float64")


@pandas_udf("long")
def loaded(batches: Iterator[pd.Series]) -> Iterator[pd.Series]:
    yield from batches


def write(query, hint, how="full"):
    path = f"udf-{hint}"
    query(left.hint(hint).join(right, "k", how)).write.mode("overwrite").parquet(path)
    rows = spark.read.parquet(path).selectExpr("count(*)", "sum(decimal(shiftright(xxhash64(*), 32)))").first()
    return rows, os.path.exists(f"{path}/_manifest.json")


def check(query, how="full"):
    expected, _ = write(query, "no_evenjoin", how)
    calls.value = 0
    assert write(query, "evenjoin", how) == (expected, True)
    return expected[0]


rows = check(lambda j: j.select("*", pickled("a").alias("x"), pickled(pickled("b")).alias("y")))
assert calls.value < rows, "Spark makes three calls for each row of the result"
end = col("a").cast("string")
cut = arrow("text", end) if spark.version.startswith("3.") else arrow("text", end=end)  # Spark 3.5 has no named arguments.
check(lambda j: j.select("a", "b", cut.alias("x"), seven().alias("y"), parts("b").alias("z")))
check(lambda j: j.where(pickled("b") % 3 != 0).select("k", gap("a", "b").alias("x"), (col("a") > col("b")).alias("y")))
rows = check(lambda j: j.select("b", pickled.asNondeterministic()("a").alias("x")), how="inner")
assert calls.value == rows, calls.value
check(lambda j: j.select("b", loaded("a").alias("x")), how="inner")

failing = udf(lambda a: 1 // (a - 7), "long")
for query in lambda: left.withColumn("x", failing("a")).hint("evenjoin").join(right, "k", "left"), \
        lambda: left.hint("evenjoin").join(right, "k").select(failing("a")):
    try:
        query().write.parquet("udf-failed")
        raise AssertionError("the UDF did not fail")
    except PythonException as error:
        assert "ZeroDivisionError" in str(error)

# The driver cannot evaluate such a filter to list the partitions.
right.withColumn("day", col("b") % 4).write.partitionBy("day").parquet("udf-days")
workdays = spark.read.parquet("udf-days").where(pickled("day") > 0)
left.hint("evenjoin").join(workdays, "k").select("a", "b").write.parquet("udf-workdays")
assert os.path.exists("udf-workdays/_manifest.json")
assert spark.read.parquet("udf-workdays").count() == left.join(right.where("b % 4 > 0"), "k").count()

together = right.mapInArrow(lambda batches: batches, right.schema, barrier=True)
left.hint("evenjoin").join(together, "k").select("a", "b").write.parquet("udf-barrier")
assert spark.read.parquet("udf-barrier").count() == left.join(right, "k").count()
print("Python UDFs give Spark's rows and errors")
