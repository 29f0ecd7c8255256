package io.evenjoin.cli.session;

import io.evenjoin.cluster.layout.Installation;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.resilience.FaultSettings;
import io.evenjoin.spark.operator.PlannedJoin;
import io.evenjoin.storage.commit.Manifest;
import java.io.File;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVParser;

/** The jars that a job sends to its executors, as Spark's settings list them. */
final class ShippedJars {
    private ShippedJars() {}

    /** For YARN, whose machines need no Spark: all that the driver has, but for what only serves its archive of classes. */
    static String all() {
        return classPath()
                .filter(jar -> !jar.endsWith(Installation.LAMBDA_JAR))
                .map(jar -> jar.toUri().toString())
                .collect(Collectors.joining(","));
    }

    /** For the executors of a stock Spark: our own, the parser of CSV, and those that the user has added. */
    static String notInSpark() {
        Stream<String> ours = Stream.of(
                        EvenJoinException.class,
                        Manifest.class,
                        PlannedJoin.class,
                        FaultSettings.class,
                        ShippedJars.class,
                        CSVParser.class)
                .map(type ->
                        type.getProtectionDomain().getCodeSource().getLocation().toString());
        Stream<String> added = Stream.ofNullable(System.getenv("EVENJOIN_JARS"))
                .flatMap(folder -> classPath().filter(jar -> Path.of(folder).equals(jar.getParent())))
                .map(jar -> jar.toUri().toString());
        return Stream.concat(ours, added).distinct().collect(Collectors.joining(","));
    }

    private static Stream<Path> classPath() {
        return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .filter(entry -> entry.endsWith(".jar"))
                .map(Path::of);
    }
}
