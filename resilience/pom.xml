<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.evenjoin</groupId>
    <artifactId>evenjoin</artifactId>
    <version>0.4.0</version>
  </parent>

  <artifactId>evenjoin-resilience</artifactId>
  <description>An optional Spark plugin: a failure detector, fetch proxies and an HDFS client that avoids bad machines.</description>

  <dependencies>
    <dependency>
      <groupId>io.evenjoin</groupId>
      <artifactId>evenjoin-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.spark</groupId>
      <artifactId>spark-sql_${scala.binary.version}</artifactId>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>org.apache.hadoop</groupId>
      <artifactId>hadoop-client-minicluster</artifactId>
      <version>${hadoop.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.evenjoin</groupId>
      <artifactId>evenjoin-spark</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <!-- For the name of the line that the jar is built for. -->
      <resource>
        <directory>src/main/resources</directory>
        <filtering>true</filtering>
      </resource>
    </resources>
    <plugins>
      <plugin>
        <groupId>org.codehaus.mojo</groupId>
        <artifactId>build-helper-maven-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
