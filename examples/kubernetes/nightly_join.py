"""Joins clicks to impressions. Arguments: the folders of both, and that of the result."""

import sys

from pyspark.sql import SparkSession

clicks, impressions, out = sys.argv[1:]
spark = SparkSession.builder.getOrCreate()
spark.read.parquet(clicks).join(spark.read.parquet(impressions), "device_id", "full").write.mode("overwrite").parquet(out)
spark.stop()
