
# Follows the README's example in one script, and holds its result against Spark's own join.
import os


def fingerprint(rows):
    return rows.selectExpr("count(*)", "sum(decimal(xxhash64(*) >> 32))").first()


def plan(rows):
    return spark.sql("EXPLAIN SELECT * FROM {rows}", rows=rows).first()[0]


sparks = clicks.hint("no_evenjoin").join(impressions, "device_id", "full")
assert "EvenJoin " in plan(joined), plan(joined)
assert "it has the hint no_evenjoin" in plan(sparks), plan(sparks)
assert os.path.exists("from-spark/_manifest.json"), "the write was Spark's"
expected = fingerprint(sparks)
assert fingerprint(joined) == expected
assert fingerprint(spark.read.parquet("from-spark")) == expected
print(f"{type(spark).__module__} on Spark {spark.version}: {expected[0]:,} rows, the same as Spark's own join")

table = "through_connect" if "SPARK_REMOTE" in os.environ else "direct"
spark.sql(f"CREATE TABLE {table} ({joined.schema.toDDL()}, dt STRING) USING parquet PARTITIONED BY (dt)")
joined.selectExpr("*", "'mon'").write.insertInto(table, overwrite=True)
assert not any("snappy" in name for name in spark.table(table).inputFiles()), "the write was Spark's"
assert fingerprint(spark.table(table).drop("dt")) == expected
