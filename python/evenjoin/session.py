"""Adds the jar and the extension to a Spark session that is about to start."""

import os
import re
import warnings
from importlib.util import find_spec
from pathlib import Path

PACKAGE = Path(__file__).parent
EXTENSION = "io.evenjoin.spark.EvenJoinExtensions"
PLUGIN = "io.evenjoin.resilience.ResiliencePlugin"


def configure(builder, quick_recovery: bool = False):
    """Returns the builder with evenjoin's jar, extension and plugin added to those that it, or the site, has named.

    Call it after the builder's other settings, and before any session exists. Without quick_recovery, it leaves the plugin out.
    """
    from pyspark import SparkContext

    if not hasattr(builder, "getOrCreate"):
        raise TypeError("Give a builder, as in evenjoin.configure(SparkSession.builder).getOrCreate().")
    running = SparkContext._active_spark_context
    if running is not None and EXTENSION not in running.getConf().get("spark.sql.extensions", ""):
        warnings.warn("Spark is running without evenjoin. Call spark.stop() first, since extensions load only at the start.", stacklevel=2)
    ours = {"spark.jars": jar().as_uri(), "spark.sql.extensions": EXTENSION}
    if quick_recovery:
        ours["spark.plugins"] = PLUGIN
    has_jvm = SparkContext._gateway is not None or "PYSPARK_GATEWAY_PORT" in os.environ
    site = _join_jvm(builder) if has_jvm else _spark_defaults()
    for key, value in ours.items():
        builder = builder.config(key, _merged(builder._options.get(key, site.get(key, "")), value))
    if has_jvm:
        return builder
    create = builder.getOrCreate

    # Only the launch of the JVM resolves spark.jars.packages and reads PYSPARK_SUBMIT_ARGS. The builder's values would then
    # replace what it found. It waits for getOrCreate, since settings such as the driver's memory may still be added.
    def launch_and_create():
        if SparkContext._gateway is None and not _uses_connect(builder):
            launched = _join_jvm(builder)
            for key in ours:
                builder.config(key, _merged(launched.get(key, ""), builder._options[key]))
        return create()

    builder.getOrCreate = launch_and_create
    return builder


def _join_jvm(builder):
    """Launches the JVM if there is none, adds the jar to its driver, and returns its settings."""
    from pyspark import SparkConf, SparkContext

    SparkContext._ensure_initialized(conf=SparkConf().setAll(list(builder._options.items())))
    # From now on, spark.jars reaches only the executors.
    jvm = SparkContext._jvm
    jvm.Thread.currentThread().getContextClassLoader().addURL(jvm.java.net.URL(jar().as_uri()))
    return dict(jvm.System.getProperties())


def _uses_connect(builder):
    mode = builder._options.get("spark.api.mode", "connect" if os.environ.get("SPARK_CONNECT_MODE") == "1" else "classic")
    return mode.lower() == "connect" or "spark.remote" in builder._options or "SPARK_REMOTE" in os.environ


def _merged(*lists):
    return ",".join(dict.fromkeys(filter(None, (item.strip() for items in lists for item in items.split(",")))))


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
