"""Adds the jar and the extension to a Spark session that is about to start."""

import os
import re
import warnings
from importlib.util import find_spec
from pathlib import Path

PACKAGE = Path(__file__).parent
EXTENSION = "io.evenjoin.spark.EvenJoinExtensions"


def configure(builder):
    """Returns the builder with evenjoin's jar and extension added to those that it, or the site, has named.

    Call it after the builder's other settings, and before any session exists.
    """
    from pyspark import SparkContext

    if not hasattr(builder, "getOrCreate"):
        raise TypeError("Give a builder, as in evenjoin.configure(SparkSession.builder).getOrCreate().")
    running = SparkContext._active_spark_context
    if running is not None and EXTENSION not in running.getConf().get("spark.sql.extensions", ""):
        warnings.warn("Spark is running without evenjoin. Call spark.stop() first, since extensions load only at the start.", stacklevel=2)
    path = jar()
    site = _spark_defaults()
    if SparkContext._gateway is not None or "PYSPARK_GATEWAY_PORT" in os.environ:
        # The JVM has started, as under spark-submit. Its settings are fixed, and spark.jars now reaches only the executors.
        SparkContext._ensure_initialized()
        jvm = SparkContext._jvm
        jvm.Thread.currentThread().getContextClassLoader().addURL(jvm.java.net.URL(path.as_uri()))
        site = dict(jvm.System.getProperties())
    for key, ours in (("spark.jars", path.as_uri()), ("spark.sql.extensions", EXTENSION)):
        others = [item.strip() for item in builder._options.get(key, site.get(key, "")).split(",")]
        builder = builder.config(key, ",".join(dict.fromkeys(filter(None, [*others, ours]))))
    return builder


def jar():
    """The path of the jar for the Spark that PySpark will start."""
    line = spark_line(spark_home())
    found = list(PACKAGE.glob(f"jars/evenjoin-spark-{line}-*.jar"))
    if not found:
        lines = sorted(path.name.split("-")[2] for path in PACKAGE.glob("jars/evenjoin-spark-*.jar"))
        raise RuntimeError(f"evenjoin has no jar for the Spark in {spark_home()} ({line}), only for {', '.join(lines)}.")
    return found[0]


def pyspark_home():
    return Path(find_spec("pyspark").origin).parent


def spark_home():
    return Path(os.environ.get("SPARK_HOME") or pyspark_home())


def spark_line(home):
    """The versions of Spark and Scala in a folder, such as 3.5_2.12. None if it has no Spark."""
    for core in home.glob("jars/spark-core_*.jar"):
        scala, spark = re.match(r"spark-core_([\d.]+)-(\d+\.\d+)", core.name).groups()
        return f"{spark}_{scala}"
    return None


def _spark_defaults():
    """The settings in spark-defaults.conf. A builder's setting replaces the site's, so ours must repeat its values."""
    file = Path(os.environ.get("SPARK_CONF_DIR") or spark_home() / "conf") / "spark-defaults.conf"
    text = re.sub(r"\\\n\s*", "", file.read_text()) if file.exists() else ""
    return dict(re.findall(r"^[ \t]*(spark\.[\w.]+)[ \t=:]+(.*?)\s*$", text, re.MULTILINE))
