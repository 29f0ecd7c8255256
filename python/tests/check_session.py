"""After the README's example, in one script: what it did, and the notebook's functions. See .ci/install."""

import os
import warnings

from pyspark.sql.functions import col

assert os.path.exists("from-spark/_manifest.json"), "the write was Spark's"
sparks = clicks.hint("no_evenjoin").join(impressions, "device_id", "full")
rows = sparks.count()
fingerprint = ["count(*)", "sum(hash(*))"]
assert spark.read.parquet("from-spark").selectExpr(*fingerprint).first() == sparks.selectExpr(*fingerprint).first()

for setting, of_the_site in (("spark.sql.extensions", "org.example.Extension"), ("spark.jars", "site.jar")):
    assert of_the_site in spark.conf.get(setting), f"the site's {setting} is lost"

explanation = evenjoin.explain(joined)
heaviest = explanation.hot_keys[0]
key = col("device_id") == heaviest["value"].strip("'")
assert (heaviest["left_rows"], heaviest["right_rows"]) == (clicks.where(key).count(), impressions.where(key).count())
assert explanation.least_rows <= rows and 0.8 * rows < explanation.estimated_rows < 1.2 * rows, explanation
assert heaviest["value"] in repr(explanation)

# The filter reaches the sides, and the aggregate over the join is left out.
without = evenjoin.explain(clicks.join(impressions, "device_id").where(~key).groupBy("cost").count())
assert heaviest["value"] not in [other["value"] for other in without.hot_keys]
try:
    evenjoin.explain(clicks)
    raise AssertionError("explained a query without a join")
except RuntimeError as refusal:
    assert "no join" in str(refusal) and "\n" not in str(refusal), refusal

# A notebook's first cell is often run again.
with warnings.catch_warnings():
    warnings.simplefilter("error")
    evenjoin.configure(SparkSession.builder)

value = heaviest["value"].strip("'")
assert value not in evenjoin.report("from-spark").html
spark.conf.set("spark.evenjoin.shownKeys", 5)
joined.write.mode("overwrite").parquet("with-keys")
assert value in evenjoin.report("with-keys")._repr_html_()
assert value not in evenjoin.report("with-keys", redact=True).html
print(f"The wheel works on Spark {spark.version}:\n{explanation}")
