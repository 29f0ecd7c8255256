package io.evenjoin.cli.cluster.layout;

import java.nio.file.Path;

/** The self-contained folder that this process runs from. The HDFS daemons' jar is kept off the jobs' class path. */
public record Installation(Path home) {
    public static Installation current() {
        return new Installation(Path.of(System.getProperty("evenjoin.home")));
    }

    public Path launcher() {
        return home.resolve("bin/evenjoin");
    }

    public Path conf(String file) {
        return home.resolve("conf").resolve(file);
    }

    public String jars() {
        return home.resolve("jars") + "/*";
    }

    public String hdfsJars() {
        return home.resolve("hdfs") + "/*";
    }
}
