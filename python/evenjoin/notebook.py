"""Looks at a join before it runs and after. A notebook shows each result as the last value of a cell."""

import html
import json
import os
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from evenjoin.session import configure


@dataclass(frozen=True, repr=False)
class Explanation:
    """A join's hot keys, heaviest first, and the predicted size of its result."""

    left_rows: int
    right_rows: int
    least_rows: int
    estimated_rows: int
    estimated_bytes: int
    hot_keys: list
    text: str

    def __repr__(self):
        return self.text


@dataclass(frozen=True, repr=False)
class Report:
    """The page that `evenjoin report` writes."""

    name: str
    html: str

    def save(self, file):
        Path(file).write_text(self.html, encoding="utf-8")

    def _repr_html_(self):
        # In a frame, so that the page's styles leave the notebook's alone.
        return f'<iframe sandbox srcdoc="{html.escape(self.html)}" width="100%" height="900" style="border: 0"></iframe>'

    def __repr__(self):
        return f"The report on {self.name}. Show it in a notebook, or call save(FILE)."


def explain(frame):
    """Counts the frequent keys of a DataFrame's last join, and joins a sample. It reads the join's sides, and writes nothing."""
    if not hasattr(frame, "sparkSession"):
        raise TypeError("Give a DataFrame of Spark's, such as spark.sql(QUERY).")
    with _plain_errors():
        return Explanation(**json.loads(_notebook(frame.sparkSession).explain(frame._jdf)))


# `redact` gains a page that shows no key; there is no gain to measure. It is off because the hot keys' values explain a skew.
# Turn it on for readers who may not see the data. No journal entry covers it; journal/bug-s12-manifest-and-umask.md covers the manifest.
def report(path, redact=False):
    """The report on a folder that evenjoin has committed. With `redact` it has no key's value."""
    from pyspark.sql import SparkSession

    folder = os.fspath(path)
    spark = SparkSession.getActiveSession() or configure(SparkSession.builder).getOrCreate()
    with _plain_errors():
        return Report(folder, _notebook(spark).report(spark._jsparkSession, folder, redact))


@contextmanager
def _plain_errors():
    """Our errors name the problem and the remedy, which Java's stack trace would bury."""
    from py4j.protocol import Py4JJavaError

    try:
        yield
    except Py4JJavaError as failure:
        if failure.java_exception.getClass().getSimpleName() != "EvenJoinException":
            raise
        raise RuntimeError(failure.java_exception.getMessage()) from None


def _notebook(spark):
    from py4j.java_gateway import JavaClass

    if ".connect." in type(spark).__module__:
        raise RuntimeError("This needs the driver's JVM, which Spark Connect hides. The command line can do the same.")
    found = spark._jvm.io.evenjoin.spark.notebook.Notebook
    if not isinstance(found, JavaClass):
        raise RuntimeError("This session lacks evenjoin's jar. Start it with evenjoin.configure(SparkSession.builder).")
    return found
