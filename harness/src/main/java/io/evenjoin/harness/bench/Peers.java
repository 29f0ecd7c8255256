package io.evenjoin.harness.bench;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Installs the peers when they are first needed: stock Spark and Comet with Maven, and the others with pip. */
final class Peers {
    static final Path PROJECT = Shell.HOME.resolve("harness/peers");

    private final Shell shell;
    private final Set<String> built = new HashSet<>();

    Peers(Shell shell) {
        this.shell = shell;
    }

    String classPath(Engine engine) throws IOException, InterruptedException {
        String peer = engine == Engine.COMET ? "comet" : "spark";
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
        shell.require(List.of("mvn", "-B", "-q", "-f", PROJECT + "/pom.xml", "dependency:unpack@tpc-queries"));
        return PROJECT.resolve("target/spark/queries");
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
