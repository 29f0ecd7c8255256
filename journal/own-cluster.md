# The command line on the user's cluster

**Decision.** The command line always runs its own Spark, and takes only settings and connectors from the site's. YARN's cluster mode runs the same
arguments in a container, and returns their outcome through a file. A folder on S3 gets a manifest and a marker, and no lock.

## The problem

The command line refused `--master yarn`, could not open `s3a://`, and had never met Kerberos. Those are how nearly all sites run Spark.

## Whose Spark

The options were judged on paper.

| option | |
| --- | --- |
| Hand the command to `$SPARK_HOME/bin/spark-submit` | Everything would be honoured for free. But the command line is built for Spark 4.3, and most sites have 3.5; and any run with `SPARK_HOME` set would lose [the quick start](start-up.md). |
| Build the command line for every line of Spark | Five archives, and types that the older lines cannot read. The jar serves those users already. |
| **Our Spark, with the site's settings** | Chosen. YARN needs no Spark on its machines. It costs an upload of 360 MB a job, unless the jars are kept on the cluster. |

A site's `spark-defaults.conf` often names its own jars and listeners, and one of those is enough to stop another Spark. So such settings are left out, by a list. Our
defaults for Hadoop used to outrank the site's XML files, since they are Spark settings; now they yield to them.

## Cluster mode

YARN reports only success or failure, and a scheduler needs our exit code and line of JSON. YARN's diagnostics could carry them only after a failure, and its logs
only once they are aggregated. So the driver writes a file into the user's staging folder. Four cases needed thought:

- **No file.** The driver may have died just after its commit, so the outcome is unknown: exit code 5.
- **A second attempt that fails.** Exit code 4 promises that nothing was committed, which the second attempt cannot know of the first. So that is 5 too.
  Allowing only one attempt would have been simpler, but then the loss of one machine would fail a job.
- **A first attempt that is only cut off.** It loses its executors, and says 4 while the second commits. Our first version would have passed that on. A later
  attempt now fills the first one's file before it does anything else (`OutcomeFiles`).
- **A first attempt that fails.** It must fail for YARN too, or the queue's page would show success. YARN then starts a second, which finds the file and ends at once.

## What the real daemons showed

The join and the commit needed no change for Kerberos, nor for a user who is no superuser. We had expected trouble from our own HDFS client's wrapper at the renewal
of a token, and there was none. `ExpiringTokensIT` has a control: the same job without a keytab fails. What did go wrong:

- A user without a ticket waited 62 s in cluster mode, because YARN's client retries the refusal. We now look for a ticket first.
- A queue that the user may not use was exit code 4, "run it again": any error from Hadoop's RPC counted as a machine's fault.
- After SIGTERM in a full queue, Spark left the application there. It has no id by then, so we tag it and kill it by the tag.

`YarnFaultsIT` failed twice at first, both times by its own fault. Its sleep was on a row of a hot key, and so ran for each of thousands of pairs. And it gave a new driver 30 s to start
in place of ten minutes, in which YARN's own download waited 60 s for the frozen data node; the command then rightly said 5. HDFS's time for a stale node is now shortened with it.

Spark's shuffle service for YARN is a jar of its own, which we could not get. The external shuffle service is tested under Spark standalone only.

## A folder on S3

The command line had refused any store without an atomic rename, and pointed to Iceberg. [Spark SQL's write](object-stores.md) was already there, but keeps no manifest, so a retry
could not tell its own half-finished commit from someone's table. `ObjectStoreOutput` adds two files. A copy of the manifest, written before anything changes, lets the same job
replace whatever it finds. The manifest itself, with `_SUCCESS` and exactly the listed files, means committed.

A lock would need conditional writes, which not all stores have, and a lease to go with it. Without one, two jobs can mix their files. Each lists the folder after its commit, so the
later one finds that, takes `_SUCCESS` away and says that its outcome is unknown. `ObjectStoreOutputTest` cuts the store off at every change.

We do not bundle the connector: Hadoop's needs an SDK of 600 MB, or a choice of its parts that would break with the first provider of credentials that we had not thought of.
