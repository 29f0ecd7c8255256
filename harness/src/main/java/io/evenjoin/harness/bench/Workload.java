package io.evenjoin.harness.bench;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;

/** A DuckDB script that writes two tables, and the scale at which to run it. See workloads/README.md. */
record Workload(String name, BigDecimal scale, String script) {
    /** Reads the script for an argument such as {@code nightly}, {@code uniform:15} or {@code my/tables.sql:0.5}. */
    static Workload named(String argument, BigDecimal defaultScale) throws IOException {
        String[] parts = argument.split(":", 2);
        String name = parts[0];
        return new Workload(
                name, parts.length == 1 ? defaultScale : new BigDecimal(parts[1]), Files.readString(file(name)));
    }

    private static Path file(String name) {
        if (name.equals("grocery")) {
            return Peers.PROJECT.resolve("grocery.sql");
        }
        return name.endsWith(".sql") ? Path.of(name) : Shell.HOME.resolve("workloads/" + name + ".sql");
    }
}
