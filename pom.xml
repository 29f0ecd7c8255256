<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <groupId>io.evenjoin</groupId>
  <artifactId>evenjoin</artifactId>
  <version>0.1.0</version>
  <packaging>pom</packaging>
  <description>A distributed equi-join engine that skew cannot hurt.</description>

  <modules>
    <module>core</module>
    <module>storage</module>
    <module>spark</module>
    <module>resilience</module>
    <module>iceberg</module>
    <module>cluster</module>
    <module>reference</module>
    <module>cli</module>
    <module>harness</module>
    <module>benchmarks</module>
  </modules>

  <properties>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <maven.compiler.source>17</maven.compiler.source>
    <maven.compiler.target>17</maven.compiler.target>

    <spark.version>4.3.0</spark.version>
    <!-- Libraries that Spark ships: we compile against its versions and bundle none of them. -->
    <scala.version>2.13.18</scala.version>
    <hadoop.version>3.5.0</hadoop.version>
    <parquet.version>1.17.0</parquet.version>
    <jackson.version>2.21.2</jackson.version>
    <commons-lang3.version>3.20.0</commons-lang3.version>
    <commons-text.version>1.15.0</commons-text.version>
    <roaringbitmap.version>1.6.10</roaringbitmap.version>

    <iceberg.version>1.12.0</iceberg.version>
    <delta.version>4.5.0</delta.version>
    <aws.version>2.59.7</aws.version>
    <duckdb.version>2.0.0.1</duckdb.version>

    <!-- The profile `all` adds what these leave out. journal/test-times.md has the measurements. -->
    <excludedGroups>slow</excludedGroups>
    <skipITs>true</skipITs>
    <!-- A property test tries the first eighth of its cases. -->
    <oneCaseIn>8</oneCaseIn>
    <forkCount>0.25C</forkCount>
    <!-- A test that runs on Spark ends before the optimising compiler has earned back its own time. -->
    <test.jit>-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=240m</test.jit>
  </properties>

  <dependencyManagement>
    <dependencies>
      <dependency>
        <groupId>io.evenjoin</groupId>
        <artifactId>evenjoin-core</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>io.evenjoin</groupId>
        <artifactId>evenjoin-storage</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>io.evenjoin</groupId>
        <artifactId>evenjoin-spark</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>io.evenjoin</groupId>
        <artifactId>evenjoin-resilience</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>io.evenjoin</groupId>
        <artifactId>evenjoin-cluster</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.apache.spark</groupId>
        <artifactId>spark-sql_2.13</artifactId>
        <version>${spark.version}</version>
      </dependency>
      <dependency>
        <groupId>org.duckdb</groupId>
        <artifactId>duckdb_jdbc</artifactId>
        <version>${duckdb.version}</version>
      </dependency>
    </dependencies>
  </dependencyManagement>

  <dependencies>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter</artifactId>
      <version>5.14.5</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.assertj</groupId>
      <artifactId>assertj-core</artifactId>
      <version>3.27.7</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <pluginManagement>
      <plugins>
        <plugin>
          <artifactId>maven-compiler-plugin</artifactId>
          <version>3.14.0</version>
        </plugin>
        <plugin>
          <artifactId>maven-resources-plugin</artifactId>
          <version>3.3.1</version>
        </plugin>
        <plugin>
          <artifactId>maven-jar-plugin</artifactId>
          <version>3.4.2</version>
        </plugin>
        <plugin>
          <artifactId>maven-dependency-plugin</artifactId>
          <version>3.8.1</version>
        </plugin>
        <plugin>
          <artifactId>maven-surefire-plugin</artifactId>
          <version>3.5.3</version>
          <configuration>
            <argLine>
              @${maven.multiModuleProjectDirectory}/config/spark-jvm.options ${test.jit}
              -XX:+UseParallelGC -XX:ParallelGCThreads=4 -XX:MetaspaceSize=256m -Xms1g -Xmx4g
            </argLine>
            <failIfNoSpecifiedTests>false</failIfNoSpecifiedTests>
            <systemPropertyVariables>
              <oneCaseIn>${oneCaseIn}</oneCaseIn>
              <spark.ui.enabled>false</spark.ui.enabled>
              <!-- Each fork takes the next port that it can bind. -->
              <spark.driver.host>127.0.0.1</spark.driver.host>
              <spark.driver.port>15800</spark.driver.port>
              <spark.blockManager.port>16000</spark.blockManager.port>
              <spark.port.maxRetries>199</spark.port.maxRetries>
            </systemPropertyVariables>
            <environmentVariables>
              <!-- For the workers that a test starts. -->
              <SPARK_HOME>${project.build.directory}/spark-home-${surefire.forkNumber}</SPARK_HOME>
              <SPARK_LOCAL_IP>127.0.0.1</SPARK_LOCAL_IP>
            </environmentVariables>
          </configuration>
        </plugin>
        <plugin>
          <artifactId>maven-failsafe-plugin</artifactId>
          <version>3.5.3</version>
          <configuration>
            <failIfNoSpecifiedTests>false</failIfNoSpecifiedTests>
          </configuration>
        </plugin>
        <plugin>
          <groupId>com.diffplug.spotless</groupId>
          <artifactId>spotless-maven-plugin</artifactId>
          <version>3.11.0</version>
          <configuration>
            <java>
              <palantirJavaFormat>
                <version>2.103.0</version>
              </palantirJavaFormat>
              <removeUnusedImports />
            </java>
          </configuration>
        </plugin>
      </plugins>
    </pluginManagement>
  </build>

  <profiles>
    <!-- Formatting and static analysis. -Dquick leaves them out, as the launcher's own build does. -->
    <profile>
      <id>checks</id>
      <activation>
        <property>
          <name>!quick</name>
        </property>
      </activation>
      <build>
        <plugins>
          <!-- Classes that -Dquick compiled would count as up to date, and escape the checks. -->
          <plugin>
            <artifactId>maven-clean-plugin</artifactId>
            <version>3.4.1</version>
            <executions>
              <execution>
                <phase>initialize</phase>
                <goals>
                  <goal>clean</goal>
                </goals>
                <configuration>
                  <excludeDefaultDirectories>true</excludeDefaultDirectories>
                  <filesets>
                    <fileset>
                      <directory>${project.build.outputDirectory}</directory>
                    </fileset>
                    <fileset>
                      <directory>${project.build.testOutputDirectory}</directory>
                    </fileset>
                    <!-- By this file the Scala compiler would take the deleted classes to be up to date. -->
                    <fileset>
                      <directory>${project.build.directory}</directory>
                      <includes>
                        <include>classes.*.timestamp</include>
                      </includes>
                    </fileset>
                  </filesets>
                </configuration>
              </execution>
            </executions>
          </plugin>
          <plugin>
            <artifactId>maven-compiler-plugin</artifactId>
            <configuration>
              <compilerArgs>
                <arg>-Werror</arg>
                <!-- A newer JDK warns that it is not 17, and of Unsafe, for which 17 has no replacement. -->
                <arg>-Xlint:-options,-removal</arg>
                <arg>-XDcompilePolicy=simple</arg>
                <arg>--should-stop=ifError=FLOW</arg>
                <!-- Batches are records of primitive arrays on purpose; a one-line Javadoc is its own summary. -->
                <arg>-Xplugin:ErrorProne -Xep:ArrayRecordComponent:OFF -Xep:MissingSummary:OFF -Xep:EnumOrdinal:OFF</arg>
              </compilerArgs>
              <annotationProcessorPaths>
                <path>
                  <groupId>com.google.errorprone</groupId>
                  <artifactId>error_prone_core</artifactId>
                  <version>2.42.0</version>
                </path>
              </annotationProcessorPaths>
            </configuration>
          </plugin>
          <plugin>
            <groupId>com.diffplug.spotless</groupId>
            <artifactId>spotless-maven-plugin</artifactId>
            <executions>
              <execution>
                <phase>validate</phase>
                <goals>
                  <goal>check</goal>
                </goals>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>

    <!-- With under eight cores, a fork for every four would leave one, which keeps little more than a core busy. -->
    <profile>
      <id>few-cores</id>
      <activation>
        <file>
          <missing>/sys/devices/system/cpu/cpu7</missing>
        </file>
      </activation>
      <properties>
        <forkCount>2</forkCount>
      </properties>
    </profile>

    <!-- The fast tests, none of which starts Spark. -Dtest overrides the list. -->
    <profile>
      <id>quick</id>
      <activation>
        <property>
          <name>quick</name>
        </property>
      </activation>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-surefire-plugin</artifactId>
            <configuration>
              <includes>
                <include>io/evenjoin/core/**/*Test.java</include>
                <include>io/evenjoin/storage/parquet/*Test.java</include>
                <include>io/evenjoin/storage/scan/*Test.java</include>
                <include>io/evenjoin/resilience/*/*Test.java</include>
                <include>io/evenjoin/harness/**/*Test.java</include>
                <include>**/ArchitectureTest.java</include>
                <include>**/DocumentationTest.java</include>
                <include>**/ReferencePagesTest.java</include>
              </includes>
              <excludes>
                <exclude>**/LoadBoundTest.java</exclude>
                <exclude>**/WorstLoadTest.java</exclude>
              </excludes>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>

    <!-- Every test with all its cases: those tagged `slow` and those named *IT too. -Dtest implies it. -->
    <profile>
      <id>all</id>
      <activation>
        <property>
          <name>test</name>
        </property>
      </activation>
      <properties>
        <excludedGroups />
        <skipITs>false</skipITs>
        <oneCaseIn>1</oneCaseIn>
      </properties>
    </profile>
  </profiles>
</project>
