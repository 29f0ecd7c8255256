# A PySpark job with the jar, for the Apache Spark Kubernetes Operator. It needs account.yaml, and a claim named lake that all
# pods can mount, with nightly_join.py in it.
apiVersion: spark.apache.org/v1
kind: SparkApplication
metadata:
  name: nightly-join
spec:
  pyFiles: local:///lake/nightly_join.py
  driverArgs: [/lake/clicks, /lake/impressions, /lake/joined-by-sql]
  runtimeVersions:
    sparkVersion: "4.3.0"
  sparkConf:
    spark.kubernetes.container.image: "evenjoin"
    spark.kubernetes.authenticate.driver.serviceAccountName: "evenjoin"
    spark.authenticate: "true"
    spark.driver.extraClassPath: "/opt/evenjoin-spark.jar"
    spark.executor.extraClassPath: "/opt/evenjoin-spark.jar"
    spark.sql.extensions: "io.evenjoin.spark.EvenJoinExtensions"
    # Notices within seconds that a pod has vanished.
    spark.plugins: "io.evenjoin.resilience.ResiliencePlugin"
    spark.dynamicAllocation.enabled: "true"
    spark.dynamicAllocation.shuffleTracking.enabled: "true"
    spark.dynamicAllocation.maxExecutors: "5"
    # A pod that is evicted hands its shuffle blocks to the others first.
    spark.decommission.enabled: "true"
    spark.storage.decommission.enabled: "true"
    spark.kubernetes.driver.volumes.persistentVolumeClaim.lake.options.claimName: "lake"
    spark.kubernetes.driver.volumes.persistentVolumeClaim.lake.mount.path: "/lake"
    spark.kubernetes.executor.volumes.persistentVolumeClaim.lake.options.claimName: "lake"
    spark.kubernetes.executor.volumes.persistentVolumeClaim.lake.mount.path: "/lake"
