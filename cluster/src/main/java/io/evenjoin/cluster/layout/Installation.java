package io.evenjoin.cluster.layout;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The self-contained folder that this process runs from. The HDFS daemons' jar is kept off the jobs' class path. */
public record Installation(Path home) {
    public static final String LAMBDA_JAR = "classes.jar";

    private static final Predicate<Path> OWN_JAR =
            jar -> jar.getFileName().toString().startsWith("evenjoin-");

    public static Installation current() {
        return new Installation(Path.of(System.getProperty("evenjoin.home")));
    }

    public String version() throws IOException {
        return jars(jar -> jar.getFileName().toString().startsWith("evenjoin-cli-"))
                .replaceFirst(".*evenjoin-cli-(.*)\\.jar", "$1");
    }

    public Path java() {
        return Path.of(System.getProperty("java.home"), "bin", "java");
    }

    public Path launcher() {
        return home.resolve("bin/evenjoin");
    }

    public Path conf(String file) {
        return home.resolve("conf").resolve(file);
    }

    /**
     * The class path in the launcher's order, on which the {@link ClassArchive} depends: the {@link LambdaJar} if there
     * is one, the libraries, then our own jars.
     */
    public String jars() throws IOException {
        return archivedJars() + File.pathSeparator + jars(OWN_JAR);
    }

    String archivedJars() throws IOException {
        return hasLambdaJar() ? lambdaJar() + File.pathSeparator + libraries() : libraries();
    }

    /** A jar that was made from other libraries does not count, since its classes would hide those of these. */
    boolean hasLambdaJar() throws IOException {
        return Files.isReadable(lambdaSources())
                && Files.readString(lambdaSources()).equals(libraryStamps());
    }

    /** A line with each library's size, time and path. The launcher makes the same text. */
    String libraryStamps() throws IOException {
        return Stream.of(libraries().split(File.pathSeparator))
                .map(File::new)
                .map(jar -> jar.length() + " " + jar.lastModified() / 1000 + " " + jar)
                .collect(Collectors.joining("\n"));
    }

    Path lambdaJar() {
        return home.resolve(LAMBDA_JAR);
    }

    /** Has the {@link #libraryStamps} of the time when the {@link #lambdaJar} was made. */
    Path lambdaSources() {
        return home.resolve("classes.path");
    }

    String libraries() throws IOException {
        return jars(OWN_JAR.negate());
    }

    public String hdfsJars() {
        return home.resolve("hdfs") + "/*";
    }

    /**
     * Iceberg's jars, as URIs so that they are not looked up in HDFS. The SQLite driver is left
     * out, because only the Spark driver connects to a catalog.
     */
    public List<String> icebergJars() throws IOException {
        try (Stream<Path> jars = Files.list(home.resolve("iceberg"))) {
            return jars.filter(jar -> !jar.getFileName().toString().startsWith("sqlite-"))
                    .map(jar -> jar.toUri().toString())
                    .toList();
        }
    }

    private String jars(Predicate<Path> filter) throws IOException {
        try (Stream<Path> jars = Files.list(home.resolve("jars"))) {
            return jars.filter(filter).map(Path::toString).sorted().collect(Collectors.joining(File.pathSeparator));
        }
    }
}
