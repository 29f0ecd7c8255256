# R2: on Spark 3.5, the plugin killed every executor

**How it showed.** With the plugin's jar in `--jars` and its name in `spark.plugins`, as documented, each executor died at its start with `ClassNotFoundException`, and no query ran.

**Cause.** The plugin set `spark.shuffle.manager` to a class of its own. An executor of Spark 3.5 makes its shuffle manager before it has fetched the application's jars. Our tests had the plugin on the executors' class path.

**Fix.** On Spark 3.5 the plugin sets no shuffle manager. Whoever has the jars on every class path can name it.

**Test.** `PluginInUserJarTest`, which has the plugin only in `spark.jars`.

**Cost.** On Spark 3.5 there are no fetch proxies unless the user names the shuffle manager. The failure detector works as before.

**Found by** the review of 0.2.0.
