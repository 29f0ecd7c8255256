# Spark with evenjoin's jar and command line. Build it in the folder that has the files of a release:
#
#   docker build -f examples/kubernetes/Dockerfile -t evenjoin target/release
#
# The command line needs executors of its own Spark version.
FROM apache/spark:4.3.0

ARG VERSION=0.4.0

USER root
ADD evenjoin-${VERSION}.tar.gz /opt/
RUN ln -s evenjoin-${VERSION} /opt/evenjoin && /opt/evenjoin/bin/evenjoin archive-classes
# The jar stays out of Spark's folder, where it would hide the jars that the command line sends to its executors.
COPY evenjoin-spark-4.3_2.13-${VERSION}.jar /opt/evenjoin-spark.jar
USER spark
