package io.evenjoin.harness.bench;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Installs the peers when they are first needed: stock Spark and Comet with Maven, and the others with pip. */
final class Peers {
    static final Path PROJECT = Shell.HOME.resolve("harness/peers");

    private final Shell shell;
    private final Optional<TableFormat> format;
    private final Set<String> built = new HashSet<>();

    Peers(Shell shell) {
        this(shell, Optional.empty());
    }

    /** @param format what stock Spark gets besides its own jars */
    Peers(Shell shell, Optional<TableFormat> format) {
        this.shell = shell;
        this.format = format;
    }

    /** The checkout whose jar fits the stock Spark. Iceberg needs an older Spark, so for it a copy is built. */
    Path checkout() throws IOException, InterruptedException {
        if (!format.equals(Optional.of(TableFormat.ICEBERG))) {
            return Shell.HOME;
        }
        Path copy = Files.createDirectories(PROJECT.resolve("target/for-iceberg"));
        String script = "tar -C \"$0\" -c --exclude=target --exclude=.git . | tar -C \"$1\" -x && cd \"$1\" &&"
                + " mvn -B -q -Dquick -Dmaven.test.skip -Dspark.line=\"$2\" -Dbuild.folder=target -pl spark -am package";
        shell.require(List.of("sh", "-c", script, Shell.HOME.toString(), copy.toString(), TableFormat.ICEBERGS_SPARK));
        return copy;
    }

    String classPath(Engine engine) throws IOException, InterruptedException {
        String peer = engine == Engine.COMET
                ? "comet"
                : format.map(TableFormat::toString).orElse("spark");
        if (built.add(peer)) {
            shell.require(List.of("mvn", "-B", "-q", "-f", PROJECT + "/pom.xml", "-Dpeer=" + peer, "compile"));
        }
        Path target = PROJECT.resolve("target").resolve(peer);
        return target.resolve("classes") + File.pathSeparator + Files.readString(target.resolve("classpath"));
    }

    /** The Python that has the packages of {@code requirements.txt}. */
    Path python() throws IOException, InterruptedException {
        return installed("requirements.txt", "venv").resolve("bin/python");
    }

    /** The program that generates the tables of TPC-DS and TPC-H. */
    Path tpcGenerator() throws IOException, InterruptedException {
        return installed("tpc-requirements.txt", "tpc-venv").resolve("bin/tpcgen-cli");
    }

    /** A folder with {@code tpcds} and {@code tpch}: the queries as Spark's own tests have them. */
    Path tpcQueries() throws IOException, InterruptedException {
        Path queries = PROJECT.resolve("target/spark/queries");
        // Unpacking again would take the files away from a benchmark that runs beside this one.
        if (!Files.exists(queries)) {
            shell.require(List.of("mvn", "-B", "-q", "-f", PROJECT + "/pom.xml", "dependency:unpack@tpc-queries"));
        }
        return queries;
    }

    /** The folder that holds those packages. */
    String pythonPackages() throws IOException, InterruptedException {
        shell.require(List.of(python().toString(), "-c", "import site; print(site.getsitepackages()[0])"));
        return shell.output().get(0);
    }

    /** A Python environment with the listed packages. */
    private Path installed(String requirements, String name) throws IOException, InterruptedException {
        Path venv = PROJECT.resolve("target").resolve(name);
        Path wanted = PROJECT.resolve(requirements);
        Path installed = venv.resolve("requirements.txt");
        if (!Files.exists(installed) || Files.mismatch(wanted, installed) >= 0) {
            shell.require(List.of("python3", "-m", "venv", venv.toString()));
            shell.require(List.of(venv + "/bin/python", "-m", "pip", "install", "--requirement", wanted.toString()));
            Files.copy(wanted, installed, StandardCopyOption.REPLACE_EXISTING);
        }
        return venv;
    }
}
