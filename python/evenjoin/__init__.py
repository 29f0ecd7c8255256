"""A distributed equi-join on Apache Spark that skew cannot hurt.

    spark = evenjoin.configure(SparkSession.builder).getOrCreate()
    joined = clicks.join(impressions, "device_id", "full")
    print(evenjoin.explain(joined))  # its hot keys and predicted size
    joined.write.parquet("joined")
    evenjoin.report("joined")        # the workers' loads and the timeline
"""

from evenjoin.notebook import Explanation, Report, explain, report
from evenjoin.session import configure, jar

__all__ = ["Explanation", "Report", "configure", "explain", "jar", "report"]
