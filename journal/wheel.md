# The wheel

**Decision.** One wheel has the jar for every line of Spark, and the command line without Spark. It borrows the rest from PySpark.

A wheel with the whole archive would be 440 MB, beside a PySpark of the same size and mostly the same jars. Without Spark it is 171 MB, of which DuckDB is 80 and HDFS's daemons
54; the jars for Spark are under 3 MB each. The price is that the command needs PySpark 4.3, and says so under any other. `configure`, `explain` and `report` work on all.

The command could have put PySpark's folder on its class path. But the launcher, the class archive and the cluster's daemons all expect one folder, and `site-packages` may be read-only. So the first
run makes that folder in the user's cache, out of links, and nothing else knows of Python.

`configure` looked like two lines, and had two traps. A builder's setting replaces that of `spark-defaults.conf`, so it would have silently turned off a site's Delta or Iceberg; it now adds to
them. And under `spark-submit` the JVM has started before Python does, so `spark.jars` reaches only the executors, and Spark merely warns that it cannot find the extension; the jar is
now added to the driver's class loader too. `.ci/install` tries both.

`report` first was to run the command. That would have lost the session's credentials, and needed Spark 4.3. The page's code moved into the jar instead.

## Installing from a git URL

`pip install git+URL` failed, since only `./release` put the jars into the package. The root's `pyproject.toml` now names a backend of one function, which calls `./release wheel`, so the wheel is made in one way.
The first version failed after five minutes: the inner pip inherited the outer one's `PEP517_BACKEND_PATH`. The second installed in 5 min 50 s on a busy machine, and `evenjoin demo` verified its result. CI does not repeat that build.

## A library that the wheel lacked

`./release` names the jars that PySpark does not bring. Kerby came later, with the cluster's Kerberos, and was not added. So from the wheel, `cluster up` and every `--cluster` failed with `MISSING_CLASS`, which no check ran.
`.ci/install` now has `jdeps` resolve evenjoin's classes against the installed folder. That takes 3 s, and found 40 missing references, all to Kerby. It does not see what a library itself needs.
