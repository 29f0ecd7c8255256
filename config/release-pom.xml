<?xml version="1.0" encoding="UTF-8"?>
<!-- The pom of each jar that ./release makes. It has no dependencies: Spark has every library that the jar uses. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.evenjoin</groupId>
  <artifactId>@ARTIFACT@</artifactId>
  <version>@VERSION@</version>
  <name>@ARTIFACT@</name>
  <description>A distributed equi-join on Apache Spark that skew cannot hurt.</description>
  <licenses>
    <license>
      <name>Apache-2.0</name>
    </license>
  </licenses>
</project>
