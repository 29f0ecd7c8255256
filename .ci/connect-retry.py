"""Tries a program with one write to each of several targets again and again under one run id, each time in a new session of Spark Connect."""
import os

from pyspark.sql import SparkSession

QUERY = "SELECT l.id AS a, {} AS attempt FROM range(100) l JOIN range(50) r ON l.id % 50 = r.id"
FOLDER = os.path.abspath("connect-retried")


def new_try() -> SparkSession:
    spark = SparkSession.builder.remote(os.environ["SPARK_REMOTE"]).create()
    spark.conf.set("spark.evenjoin.runId", "monday")
    spark.sql("CREATE TABLE IF NOT EXISTS retried (a LONG, attempt INT, day INT) USING parquet PARTITIONED BY (day)")
    return spark


def write(spark: SparkSession, step: int, attempt: int) -> None:
    query = QUERY.format(attempt)
    if step == 0:
        spark.sql(query).write.parquet(FOLDER, mode="append")
    elif step == 1:
        spark.sql(query).write.saveAsTable("retried_whole", mode="overwrite")
    else:
        spark.sql(f"INSERT INTO retried PARTITION (day = {step}) {query}")


sessions = []
# Each try gets one step further than the last, so each target must have the rows of the try that has its number.
for attempt in range(4):
    session = new_try()
    sessions.append(session)
    for step in range(attempt + 1):
        write(session, step, attempt)

targets = [session.read.parquet(FOLDER), session.table("retried_whole"), *(session.table("retried").where(f"day = {day}") for day in (2, 3))]
for step, target in enumerate(targets):
    assert [tuple(row) for row in target.groupBy("attempt").count().collect()] == [(step, 100)], step

for refused in (f"INSERT INTO retried PARTITION (day = 3) {QUERY.format(9)}", "TRUNCATE TABLE retried"):
    try:
        session.sql(refused)
        raise SystemExit(f"Not refused: {refused}")
    except Exception as failure:
        assert "[UNSUPPORTED_WRITE]" in str(failure), failure
# PySpark can hang if it closes a session only while Python exits.
for session in sessions:
    session.stop()
print("Through Spark Connect, each write of a retried program took effect once")
