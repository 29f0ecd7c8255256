<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.evenjoin</groupId>
    <artifactId>evenjoin</artifactId>
    <version>0.4.0</version>
  </parent>

  <artifactId>evenjoin-reference</artifactId>
  <description>The DuckDB reference behind verify, and the workload generator. Shares no join code.</description>

  <dependencies>
    <dependency>
      <groupId>io.evenjoin</groupId>
      <artifactId>evenjoin-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>org.duckdb</groupId>
      <artifactId>duckdb_jdbc</artifactId>
    </dependency>
    <!-- Only to start tasks that run DuckDB. -->
    <dependency>
      <groupId>org.apache.spark</groupId>
      <artifactId>spark-sql_${scala.binary.version}</artifactId>
      <scope>provided</scope>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <resource>
        <directory>src/main/resources</directory>
      </resource>
      <resource>
        <directory>../workloads</directory>
        <targetPath>workloads</targetPath>
        <includes>
          <include>**/*.sql</include>
        </includes>
      </resource>
    </resources>
  </build>
</project>
