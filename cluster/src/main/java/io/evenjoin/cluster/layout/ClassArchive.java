package io.evenjoin.cluster.layout;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.evenjoin.spark.settings.Setting;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.apache.commons.io.FileUtils;
import org.apache.hadoop.fs.FileUtil;

/**
 * A class data sharing (CDS) archive of the library classes that a join loads, so that drivers and
 * executors start sooner. An archive is valid only for the JVM and the jars that it was made from,
 * so each installation makes its own.
 *
 * <p>The command line adds a second, dynamic archive on top, of our own classes and lambdas. That one is quick to make
 * again after each build.
 */
public record ClassArchive(Installation installation) {
    /** {@code cli/list-classes} sets this property, to see which lambdas of the listed classes are used. */
    private static final String EVERY_LAMBDA = "evenjoin.everyLambda";

    /** The archive is mapped at its own address. At a random one, every page of it would be copied and rewritten. */
    public List<String> options() {
        return Files.exists(file())
                ? List.of(
                        "-XX:SharedArchiveFile=" + file(),
                        "-Xlog:cds=off",
                        "-XX:+UnlockDiagnosticVMOptions",
                        "-XX:ArchiveRelocationMode=0")
                : List.of();
    }

    /** The archived classes, with slashes, in the order in which a join first uses them. */
    public List<String> classNames() throws IOException {
        return Files.readAllLines(list()).stream()
                .filter(line -> !line.startsWith("@"))
                .toList();
    }

    /**
     * Creates the archive unless a valid one exists. Of several processes, one does so and the
     * others wait.
     */
    public void ensure(Consumer<String> tell) throws InterruptedException {
        try (FileChannel lock = FileChannel.open(sibling(".lock"), CREATE, WRITE);
                InputStream classList =
                        new GZIPInputStream(Files.newInputStream(installation.conf("classes.txt.gz")))) {
            byte[] names = classList.readAllBytes();
            lock.lock();
            if (!isValid(names)) {
                tell.accept("Archiving classes, once for this installation, so that jobs start sooner.");
                create(names);
            }
        } catch (IOException failure) {
            tell.accept("Jobs will start more slowly, without an archive of classes: " + failure);
        }
    }

    /** Records the second archive from a tiny join, unless it is newer than the first and than our jars. */
    public void ensureOwnClasses() throws InterruptedException {
        Path own = sibling("-own.jsa");
        Path work = sibling("-own.new");
        try (FileChannel lock = FileChannel.open(sibling(".lock"), CREATE, WRITE)) {
            lock.lock();
            if (Files.exists(file()) && !isNewest(own)) {
                Files.deleteIfExists(own);
                FileUtil.fullyDelete(work.toFile());
                if (runLauncher("", "generate", "nightly", "--scale=0.0005", "--out=" + work)
                        && runLauncher(
                                "-XX:ArchiveClassesAtExit=" + work.getFileName() + "/archive",
                                "join",
                                work + "/left",
                                work + "/right",
                                "--on=device_id",
                                "--how=full",
                                "--where=left.clicked_at BETWEEN right.shown_at AND right.shown_at + INTERVAL 1 DAY",
                                "--conf=" + Setting.KEYS_FIRST.key() + "=filter",
                                "--out=" + work + "/out")) {
                    AtomicFiles.publish(work.resolve("archive"), own);
                }
                FileUtil.fullyDelete(work.toFile());
            }
        } catch (IOException failure) {
            // Jobs only start a little more slowly without it.
        }
    }

    private boolean isNewest(Path archive) throws IOException {
        long made = archive.toFile().lastModified();
        return file().toFile().lastModified() < made
                && Stream.of(installation.jars().split(File.pathSeparator))
                        .allMatch(jar -> new File(jar).lastModified() < made);
    }

    /** Runs a command without the user's settings, which might send it to a cluster. */
    private boolean runLauncher(String javaOptions, String... arguments) throws IOException, InterruptedException {
        ProcessBuilder command = new ProcessBuilder(installation.launcher().toString())
                .directory(installation.home().toFile());
        command.command().addAll(List.of(arguments));
        command.environment().keySet().retainAll(List.of("PATH", "JAVA_HOME"));
        command.environment().putAll(Map.of("EVENJOIN_HEAP", "1g", "EVENJOIN_JAVA_OPTS", javaOptions));
        return succeeds(command);
    }

    private boolean isValid(byte[] names) throws IOException, InterruptedException {
        return Files.exists(file())
                && Files.exists(list())
                && installation.hasLambdaJar()
                && Arrays.equals(Files.readAllBytes(list()), names)
                && java("-Xshare:on", "-XX:SharedArchiveFile=" + file(), "-version");
    }

    private void create(byte[] names) throws IOException, InterruptedException {
        Path staged = sibling(".new");
        Files.deleteIfExists(file());
        Files.write(list(), names);
        try {
            createLambdaJar(staged);
            if (!java("-Xshare:dump", "-XX:SharedClassListFile=" + list(), "-XX:SharedArchiveFile=" + staged)) {
                throw new IOException("this JVM could not write one");
            }
            AtomicFiles.publish(staged, file());
        } finally {
            Files.deleteIfExists(staged);
        }
    }

    private void createLambdaJar(Path staged) throws IOException {
        Files.deleteIfExists(installation.lambdaSources());
        String libraries = installation.libraries();
        String stamps = installation.libraryStamps();
        Set<String> listed = new LinkedHashSet<>(classNames());
        URL[] jars = FileUtils.toURLs(
                Stream.of(libraries.split(File.pathSeparator)).map(File::new).toArray(File[]::new));
        try (URLClassLoader originals = new URLClassLoader(jars, null)) {
            if (Boolean.getBoolean(EVERY_LAMBDA)) {
                LambdaJar.write(staged, originals, listed, any -> true);
            } else {
                LambdaJar.write(staged, originals, LambdaJar.ownersOf(listed), listed::contains);
            }
        }
        AtomicFiles.publish(staged, installation.lambdaJar());
        Files.writeString(installation.lambdaSources(), stamps);
    }

    private boolean java(String... options) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(
                installation.java().toString(), "-XX:+UseG1GC", "-Xmx512m", "-cp", installation.archivedJars()));
        command.addAll(List.of(options));
        return succeeds(new ProcessBuilder(command));
    }

    private static boolean succeeds(ProcessBuilder command) throws IOException, InterruptedException {
        return command.redirectErrorStream(true)
                        .redirectOutput(Redirect.DISCARD)
                        .start()
                        .waitFor()
                == 0;
    }

    private Path file() {
        return sibling(".jsa");
    }

    private Path list() {
        return sibling(".txt");
    }

    private Path sibling(String extension) {
        return installation.home().resolve("classes" + extension);
    }
}
